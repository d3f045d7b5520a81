"""Promise: after a revert, an older branch is as if neither the merge nor the revert had happened.

Trigger: a branch has the key (a, code) for production's (a, id), and deletes row 1. Another branch merges the same key, which is
reverted. Production then changes row 1's code, and gives the old one to a new row 4.
Right: row 2, and row 1 under its new code. With `control` there is no merge and no revert.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run

KEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (a int, id int, code int NOT NULL, PRIMARY KEY (a, id))",
        "INSERT INTO t VALUES (1, 1, 10), (1, 2, 20)",
    )
    cluster.branch("b", KEY, "DELETE FROM t WHERE id = 1")
    if not CONTROL:
        cluster.branch("other", KEY)
        cluster.merge("other")
        cluster.must("branch", "wait", "b")
        cluster.must("merge", "revert", "other")
    cluster.sql("production", "UPDATE t SET code = 11 WHERE id = 1", "INSERT INTO t VALUES (1, 4, 10)")
    cluster.must("branch", "wait", "b")
    expect(
        cluster.sql("b", "SELECT id FROM t ORDER BY id"),
        [(1,), (2,)],
        f"ids (verify exits {cluster.cli('branch', 'verify', 'b')[0]})",
    )


run(main)
