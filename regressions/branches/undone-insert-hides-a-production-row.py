"""A row that one transaction inserts and deletes again hides nothing.

Trigger: before that transaction commits, production inserts the same key, and another connection alters the table on
the branch. A change of the branch shard's leader does the same.
Right: the branch shows production's row. `control` leaves the DDL out.

Status: fixed, checked
"""
import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0)")
    cluster.branch("b")
    own = cluster.connect("b")
    rows(own, "BEGIN", "INSERT INTO t VALUES (2, 0)", "DELETE FROM t WHERE id = 2")
    cluster.sql("production", "INSERT INTO t VALUES (2, 7)")
    cluster.must("branch", "wait", "b")
    if not CONTROL:
        cluster.sql("b", "ALTER TABLE t ADD note text")
    try:
        rows(own, "COMMIT")
    except psycopg2.errors.SerializationFailure:
        pass
    expect(cluster.sql("b", "SELECT id, v FROM t ORDER BY id"), [(1, 0), (2, 7)], "the branch's rows")


run(main)
