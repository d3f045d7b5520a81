"""A row that a branch deleted stays deleted, whatever production does.

Trigger: a branch deletes a row. Production deletes it too, and gets a primary key of other columns, (a, code) for
(a, id). A rebase is tried, and refused. Production then inserts the row again, with the same values.
Right: the branch does not show it.
With `control` production keeps the row until after the rebase, and only then deletes it and inserts it again.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run

DELETE = "DELETE FROM t WHERE id = 1"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (a int, id int, code int NOT NULL, PRIMARY KEY (a, id))",
        "INSERT INTO t VALUES (1, 1, 10), (1, 2, 20)",
    )
    cluster.branch("b", DELETE)
    if not CONTROL:
        cluster.sql("production", DELETE)
    cluster.branch("other", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)")
    cluster.merge("other")
    cluster.refuses_new_key("b")
    cluster.must("branch", "wait", "b")
    cluster.sql("production", DELETE, "INSERT INTO t VALUES (1, 1, 10)")
    cluster.must("branch", "wait", "b")
    expect(cluster.sql("b", "SELECT id FROM t ORDER BY id"), [(2,)], "the branch's rows")


run(main)
