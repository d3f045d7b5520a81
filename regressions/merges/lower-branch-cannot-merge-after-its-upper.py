"""A branch whose migration production has already can be rebased, and merge a later edit. Only a stacked migration that
has undone part of a shared one is refused (conflicts.md).

The upper branch runs 1 and 2, which undoes nothing, and merges first. The lower branch, which ran 1, is rebased, and
gets an index on another table by hand. Its request is refused, since "only one of them has their edit of" that index.
0.4.0 merges it. In the control the lower branch merges first.
Since 0.6.0 the later branch is told to run its migration on a new branch, in the control too.

Status: fixed, checked
"""
from lib import CONTROL, Cluster, run
from stacks import expect_refusal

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
    first, second = ("lower", "upper") if CONTROL else ("upper", "lower")
    cluster.merge(first)
    expect_refusal(cluster, second, "run or undone migration 1")
    cluster.branch("again", "CREATE INDEX ON other (v)")
    cluster.merge("again")


run(main)
