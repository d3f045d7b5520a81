"""A branch whose migration production has already can be rebased, and merge a later edit. Only a stacked migration that
has undone part of a shared one is refused (conflicts.md).

The upper branch runs 1 and 2, which undoes nothing, and merges first. The lower branch, which ran 1, is rebased, and
gets an index on another table by hand. Its request is refused, since "only one of them has their edit of" that index.
0.4.0 merges it. In the control the lower branch merges first.
Since 0.6.0 it is also right to be told to run the migration on a new branch.

Status: fixed, checked
"""
from lib import CONTROL, Cluster, expect, run
from stacks import or_a_new_branch

FIRST = "ALTER TABLE t ADD code int; INSERT INTO schema_migrations VALUES ('1')"
SECOND = "ALTER TABLE t ADD note text; INSERT INTO schema_migrations VALUES ('2')"


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "CREATE TABLE t (id int PRIMARY KEY)",
        "CREATE TABLE other (id int PRIMARY KEY, v int)",
    )
    cluster.branch("lower", "SET anabranch.migration = on", FIRST)
    cluster.branch("upper", "SET anabranch.migration = on", FIRST, SECOND)
    for name in ["lower", "upper"] if CONTROL else ["upper"]:
        cluster.merge(name), cluster.must("record-migrations", name)
    cluster.must("branch", "rebase", "lower")
    cluster.sql("lower", "CREATE INDEX ON other (v)")
    code, answer = cluster.cli("merge", "request", "lower")
    expect(answer["message"] if code else "requested", "requested", "the lower branch")


run(or_a_new_branch(main))
