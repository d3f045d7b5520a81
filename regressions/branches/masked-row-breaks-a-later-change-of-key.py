"""If a production row arrives with an own row's primary key, the own row shows.

Trigger: a branch with a key of its own inserts a row, production inserts the same, and the branch updates its row.
Right: both changes of key are refused, and the row shows once. With `control` production does not insert the row.

Status: fixed
"""


from lib import CONTROL, Cluster, expect, run

KEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (%s)"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (k int, id int, code int NOT NULL, v int NOT NULL, PRIMARY KEY (k, id))")
    cluster.sql("production", "INSERT INTO t VALUES (1, 1, 10, 0)")
    cluster.branch("b", KEY % "k, code", "INSERT INTO t VALUES (1, 5, 50, 1)")
    if not CONTROL:
        cluster.sql("production", "INSERT INTO t VALUES (1, 5, 50, 0)")
    cluster.must("branch", "wait", "b")
    read, right = "SELECT id, v FROM t ORDER BY id, v", [(1, 0), (5, 2)]
    assert cluster.sql("b", "UPDATE t SET v = 2 WHERE id = 5", read) == right
    for edit in "ALTER TABLE t ALTER code TYPE text", KEY % "k, code, v":
        (cluster.sql if CONTROL else cluster.refuses_new_key)("b", edit)
    expect(cluster.sql("b", read), right, "the rows")


run(main)
