"""A small merge holds no production write for over 300 ms, however many other tables and connections there are.

Trigger: production has 2,000 tables of 30 columns. A merge adds a column to one, while 32 clients update another.
Right: no update takes over 300 ms. With `control` production has one such table.

Status: fixed
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Bug, CONTROL, Cluster, rows, run

TABLES = 1 if CONTROL else 2000
CLIENTS = 32
LIMIT_MS = 300


def slowest_update(connection, row, stop):
    slowest = 0
    while not stop.is_set():
        start = time.monotonic()
        rows(connection, f"UPDATE probe SET n = n + 1 WHERE id = {row}")
        slowest = max(slowest, 1000 * (time.monotonic() - start))
        time.sleep(0.02)
    return slowest


def main():
    cluster = Cluster(shards=1, memory="1GB")
    columns = ", ".join(f"c{i} int" for i in range(29))
    tables = [f"CREATE TABLE t{i} (id int PRIMARY KEY, {columns})" for i in range(TABLES)]
    cluster.sql(
        "production",
        "CREATE TABLE probe (id int PRIMARY KEY, n int)",
        f"INSERT INTO probe SELECT i, 0 FROM generate_series(0, {CLIENTS}) i",
        *(";".join(tables[at : at + 500]) for at in range(0, TABLES, 500)),
        *["UPDATE probe SET n = n + 1 WHERE id = 0"] * 500,
    )
    cluster.branch("b", "ALTER TABLE t0 ADD x int")
    connections = [cluster.connect() for _ in range(CLIENTS)]
    stop = threading.Event()
    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(slowest_update, connection, row, stop) for row, connection in enumerate(connections)]
        try:
            cluster.merge("b")
            cluster.must("merge", "revert", "b")
        finally:
            stop.set()
    slowest = max(client.result() for client in clients)
    print(f"the slowest write took {slowest:.0f} ms")
    if slowest > LIMIT_MS:
        raise Bug(f"a write took over {LIMIT_MS} ms")


run(main)
