"""Promise: production reads and writes while the catalog is down; faults there excuse no error or stall in production.

Trigger: the catalog stops (SIGSTOP) while one client commits `CREATE TABLE` together with a row, as migration tools do.
Right: other clients' statements on another table, `accounts`, go on at once.
With `control` the transaction holds the same DDL and no row.

Status: fixed
"""

import os
import random
import signal
import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


OTHERS = [
    "INSERT INTO accounts SELECT max(id) + 1, (SELECT min(n) FROM accounts) FROM accounts",
    "SELECT id FROM accounts WHERE n = 0 UNION SELECT id FROM accounts WHERE n > 0",
    "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM accounts WHERE id = 1; COMMIT",
]


def main():
    cluster = Cluster(shards=2, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE accounts (id int PRIMARY KEY, n int)",
        "INSERT INTO accounts SELECT g, 0 FROM generate_series(1, 20) g",
    )
    migrator, (catalog,) = cluster.connect(), cluster.pids("catalog-1")
    clients = {sql: cluster.connect() for sql in OTHERS}

    def migrate():
        for n in range(3000):
            row = "" if CONTROL else f"INSERT INTO t{n} VALUES (1);"
            rows(migrator, f"BEGIN; CREATE TABLE t{n} (id int PRIMARY KEY); {row} COMMIT")

    def timed(sql, results):
        began, outcome = time.time(), "answered"
        try:
            rows(clients[sql], sql)
        except psycopg2.Error as error:
            outcome = f"failed with {error.pgcode} ({error.diag.message_primary})"
        results.append((time.time() - began, outcome, sql))

    threading.Thread(target=migrate, daemon=True).start()
    for stop in range(1, 31):
        time.sleep(random.uniform(0.3, 0.8))
        os.kill(catalog, signal.SIGSTOP)
        time.sleep(0.2)
        results = []
        threads = [threading.Thread(target=timed, args=(sql, results)) for sql in OTHERS]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        os.kill(catalog, signal.SIGCONT)
        late = [
            f"{outcome} after {took:.1f} s: {sql}"
            for took, outcome, sql in results
            if took > 10 or outcome != "answered"
        ]
        if late:
            raise Bug(f"at stop {stop} of the catalog, statements on an unrelated table " + "; ".join(late))


run(main)
