"""A small write on production does not wait for the scans that are running there.

Trigger: 64 connections each run `SELECT count(*) ... WHERE md5(s) LIKE ...` on one table. Another updates five rows of
another table by the first column of its key, and one row by a unique index.
Right: they take milliseconds, as a write by the whole key does meanwhile.
With `control` the same scans run on a branch, on the same cores.

Status: fixed
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run

SCAN = "SELECT count(*) FROM big WHERE md5(s) LIKE '%abcd%'"
WRITES = {
    "by whole key": "UPDATE items SET v = v + 1 WHERE invoice = 1 AND line = 1",
    "five rows by invoice": "UPDATE items SET v = v + 1 WHERE invoice = 2",
    "by a unique index": "UPDATE items SET v = v + 1 WHERE invoice = 3 AND code = 16",
}


def main():
    cluster = Cluster(shards=1, memory="1GB")
    cluster.sql(
        "production",
        "CREATE TABLE big (id int PRIMARY KEY, s text)",
        "CREATE TABLE items (invoice int, line int, code int, v int, PRIMARY KEY (invoice, line), UNIQUE (invoice, code))",
        "INSERT INTO big SELECT g, md5(g::text) FROM generate_series(1, 300000) g",
        "INSERT INTO items SELECT g / 5, g % 5, g, 0 FROM generate_series(0, 99) g",
    )
    cluster.branch("b")
    writer = cluster.connect()
    analysts = [cluster.connect("b" if CONTROL else "production") for _ in range(int(os.environ.get("SCANS", 64)))]
    over = False

    def scan(connection):
        try:
            while not over:
                rows(connection, "SET statement_timeout = 30000", SCAN)
        except psycopg2.errors.QueryCanceled:
            pass

    def median(sql):
        took = []
        for _ in range(3):
            began = time.time()
            rows(writer, sql)
            took.append(round((time.time() - began) * 1000))
        return sorted(took)[1]

    idle = {name: median(sql) for name, sql in WRITES.items()}
    with ThreadPoolExecutor(len(analysts)) as pool:
        for connection in analysts:
            pool.submit(scan, connection)
        time.sleep(2)
        beside = {name: median(sql) for name, sql in WRITES.items()}
        over = True
        for connection in analysts:
            connection.cancel()
    print("ms when idle", idle, "and beside the scans", beside)
    if max(beside.values()) > 300 + beside["by whole key"]:
        raise Bug(f"writes waited for the scans, in ms: {beside}")


run(main)
