"""Promise: a transaction that is open at a swap is translated or fails with 40001, and no node dies.

Trigger: one transaction updates a row of 300 KB a thousand times, and a merge then rewrites its table.
The control updates it ten times.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int, body text)")
    cluster.sql("production", "INSERT INTO t VALUES (1, 0, repeat('x', 300000))")
    cluster.branch("b", "ALTER TABLE t ALTER n TYPE numeric")
    db, updates = cluster.connect(), 10 if CONTROL else 1000
    rows(db, "BEGIN", *["UPDATE t SET n = n + 1 WHERE id = 1"] * updates)
    cluster.must("merge", "request", "b")
    cluster.must("merge", "approve", "b")
    try:
        cluster.cli("merge", "apply", "b", timeout=60)
        rows(db, "COMMIT")
    except psycopg2.Error as error:
        if error.pgcode != "40001" and cluster.pids("production-1"):
            raise
        updates = 0
    finally:
        if not cluster.pids("production-1"):
            raise Bug("production-1 exited")
    expect(cluster.sql("production", "SELECT n FROM t"), [(updates,)], "the row")


run(main)
