"""An own delete stays through production's change of key.

Trigger: a paused branch has deleted a row. Another branch merges a new primary key, and production then changes that
row's value of it. A rebase is refused, and the branch is resumed.
Right: the row stays deleted.
With `control` the branch is not paused.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (k int, id int, code int NOT NULL, PRIMARY KEY (k, id))",
        "INSERT INTO t VALUES (1, 1, 10), (1, 2, 20)",
    )
    cluster.branch("b", "DELETE FROM t WHERE id = 1")
    if not CONTROL:
        cluster.must("branch", "pause", "b")
    cluster.branch("other", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, code)")
    cluster.merge("other")
    cluster.sql("production", "UPDATE t SET code = 11 WHERE id = 1")
    if CONTROL:
        cluster.must("branch", "wait", "b")
    cluster.refuses_new_key("b")
    cluster.must("branch", "resume", "b")
    cluster.must("branch", "wait", "b")
    expect(cluster.sql("b", "SELECT id FROM t"), [(2,)], "the branch's rows")


run(main)
