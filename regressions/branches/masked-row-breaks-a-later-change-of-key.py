"""If a production row arrives with an own row's primary key, the own row shows. Only DDL that the visible rows do not fit fails.

Trigger: a branch with a key of its own inserts a row, production inserts the same, and the branch updates its row.
Right: both statements work, and the row shows once. With `control` production does not insert the row.

Status: fixed
"""

import psycopg2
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
    try:
        error = cluster.sql("b", "ALTER TABLE t ALTER code TYPE text")
    except psycopg2.Error as refusal:
        error = refusal.pgcode
    expect(
        (error, cluster.sql("b", KEY % "k, code, v", read)), (None, right), "the error, and the rows under a wider key"
    )


run(main)
