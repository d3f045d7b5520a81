"""`branch status` counts the rows that a branch has written or deleted.

Trigger: a paused branch has deleted 10 rows. Production changes their `code`, and takes that as its key. A rebase is
refused, and the branch is resumed.
Right: `own_rows` is 10. It is 20. With `control` the branch is not paused.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (k int, id int, code int NOT NULL, PRIMARY KEY (k, id))",
        "INSERT INTO t SELECT 1, g, g FROM generate_series(1, 10) g",
    )
    cluster.branch("b", "DELETE FROM t")
    if not CONTROL:
        cluster.must("branch", "pause", "b")
    cluster.sql("production", "UPDATE t SET code = code + 100")
    cluster.branch("other", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, code)")
    cluster.merge("other")
    cluster.refuses_new_key("b")
    cluster.must("branch", "resume", "b")
    cluster.must("branch", "wait", "b")
    expect(cluster.must("branch", "status", "b")["own_rows"], 10, "own rows")


run(main)
