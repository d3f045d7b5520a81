"""A merge holds no production write for over 300 ms, however many tables it has.

Trigger: a branch creates 3,000 tables, and is merged while one client updates a row of another table.
Right: no update takes over 300 ms. Beginning the switch and swapping are each one task on the shard's loop, which grows with the tables.
With `control` the branch creates one table.

Status: open
"""

import threading
import time

from lib import Bug, CONTROL, Cluster, rows, run

TABLES = 1 if CONTROL else 3000
LIMIT_MS = 300


def main():
    cluster = Cluster(shards=1, memory="1GB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)")
    tables = [f"CREATE TABLE t{i} (id int PRIMARY KEY, v text, UNIQUE (id, v))" for i in range(TABLES)]
    cluster.branch("b", *(";".join(tables[at : at + 1000]) for at in range(0, TABLES, 1000)))
    cluster.must("merge", "request", "b")
    cluster.must("merge", "approve", "b")
    connection = cluster.connect()
    for _ in range(500):
        rows(connection, "UPDATE t SET n = n + 1 WHERE id = 1")
    merging = threading.Thread(target=cluster.cli, args=("merge", "apply", "b"))
    merging.start()
    slowest = 0
    while merging.is_alive():
        start = time.monotonic()
        rows(connection, "UPDATE t SET n = n + 1 WHERE id = 1")
        slowest = max(slowest, 1000 * (time.monotonic() - start))
        time.sleep(0.005)
    rows(connection, f"SELECT * FROM t{TABLES - 1}")
    if slowest > LIMIT_MS:
        raise Bug(f"a write took {slowest:.0f} ms beside the merge")


run(main)
