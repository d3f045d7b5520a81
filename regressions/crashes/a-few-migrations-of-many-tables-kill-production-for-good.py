"""A schema well within the stated limit kills production after a few migrations, and again at each start.

Promise: up to a limit a statement works, past it it gets an error, and no node dies. limits.md allows about 2,000
tables of 30 columns on nodes of 768MB with 4 shards.
Trigger: 500 empty tables of 30 columns. Each of up to 18 migrations changes one default in 200 of them (STEP sets that).
The schema does not grow. There is no branch and no fault. The node is restarted cleanly after the seventh.
Right: every migration works or is refused, and production starts again after a clean stop.
The control changes 5 tables in each migration. OLD=path runs it on another checkout.

Status: fixed
"""

import os
import signal
import subprocess
import threading

import psycopg2

from lib import Bug, CONTROL, Cluster, HOME, expect, rows, run, until

NODE = "production-1"
STEP = 5 if CONTROL else int(os.environ.get("STEP", 200))


def main():
    cluster = Cluster(shards=4, home=os.environ.get("OLD", HOME))
    db = cluster.connect()
    rows(db, "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
    columns = ", ".join(f"column_{i} text" for i in range(29))
    for first in range(0, 500, 100):
        rows(db, ";".join(f"CREATE TABLE t{first + i} (id bigint PRIMARY KEY, {columns})" for i in range(100)))
    done, restarting = [], threading.Event()

    def migrate():
        try:
            for n in range(18):
                if n == 7:
                    restarting.set(), cluster.kill(NODE, signal.SIGTERM), starts(), restarting.clear()
                rows(db, ";".join(f"ALTER TABLE t{i} ALTER column_0 SET DEFAULT 'v{n}'" for i in range(STEP)))
                done.append(n)
        except psycopg2.Error as error:
            print(f"migration {len(done) + 1} gave {error.pgcode}", flush=True)

    def starts():
        try:
            return cluster.cli("start-node", NODE, timeout=45)[0] == 0
        except subprocess.TimeoutExpired:
            return False

    client = threading.Thread(target=migrate, daemon=True)
    client.start()
    until(
        lambda: not client.is_alive() or not (cluster.pids(NODE) or restarting.is_set()),
        150,
        "the migrations did not end",
    )
    died = not cluster.pids(NODE)
    cluster.kill(NODE, signal.SIGTERM)
    started = starts() or starts()
    if died or not started:
        with open(f"{cluster.dir}/logs/{NODE}.log") as log:
            times = log.read().count("OutOfMemoryError")
        raise Bug(
            f"after {len(done)} migrations {NODE} {'died' if died else 'was stopped'}; it starts again: {started};"
            f" it ran out of heap {times} times"
        )
    expect(cluster.sql("production", "SELECT * FROM orders"), [(1,)], "orders")


run(main)
