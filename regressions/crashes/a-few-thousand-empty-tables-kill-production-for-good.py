"""Promise: up to a limit a statement works, and past it, it gets an error. No limit on tables is stated. No node dies.

Trigger: CREATE TABLE on production, for 5,000 empty tables of 31 columns, 500 to a transaction. There are 4 shards on nodes of 768MB,
no branch and no fault.
Right: each works or gets an error of class 53 or 54, and the row that was written first can still be read. The control makes 500 tables.

Status: fixed
"""

import subprocess
import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run, until


def main():
    cluster = Cluster(shards=4)
    db = cluster.connect()
    rows(db, "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
    columns = ", ".join(f"c{i} int" for i in range(30))
    made = [0]

    def create():
        try:
            while made[0] < (500 if CONTROL else 5000):
                rows(db, ";".join(f"CREATE TABLE t{made[0] + i} (id int PRIMARY KEY, {columns})" for i in range(500)))
                made[0] += 500
        except psycopg2.Error as error:
            print(f"after {made[0]} tables the DDL gave {error.pgcode}", flush=True)

    creator = threading.Thread(target=create, daemon=True)
    creator.start()
    until(lambda: not creator.is_alive() or not cluster.pids("production-1"), 120, "the DDL did not end")
    if cluster.pids("production-1"):
        return expect(cluster.sql("production", "SELECT * FROM orders"), [(1,)], "orders")
    cluster.kill()
    try:
        cluster.cli("up", timeout=40)
    except subprocess.TimeoutExpired:
        pass
    time.sleep(15)
    raise Bug(
        f"production-1 exited after {made[0]} tables; after a restart of everything, with no client, it is "
        f"{'running' if cluster.pids('production-1') else 'dead again'}"
    )


run(main)
