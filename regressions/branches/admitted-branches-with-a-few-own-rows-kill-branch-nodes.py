"""As many branches as are admitted, each with a few rows of its own, fill the branch node's heap, at each start too.

Promise: up to a limit things work, and no node dies. branches.md: there may be 500 branches if their tables fit, and past
that `branch create` is refused.
Trigger: 100 empty tables of 20 columns and an index; 4 shards on 768MB. Branches are made until one is refused.
Each then gets 8 tiny rows in each table, as from a test suite's fixtures. No DDL on a branch, and no fault.
Right: every insert works or is refused, and the node starts again after a clean stop. The control has 15 branches.

Status: fixed
"""

import signal
import subprocess
import threading
import time

import psycopg2

from lib import CONTROL, Bug, Cluster, expect, rows, run

NODE = "branch-1"


def main():
    cluster = Cluster(shards=4)

    columns = ", ".join(f"column_{j} text" for j in range(19))
    table = "CREATE TABLE t{0} (id bigint PRIMARY KEY, {1}); CREATE INDEX ON t{0} (column_0)"
    cluster.sql("production", ";".join(table.format(i, columns) for i in range(100)))
    branches = 0
    while branches < (15 if CONTROL else 500) and cluster.admits_branch(f"b{branches}"):
        branches += 1
    url, done, last = cluster.url("b0")[:-1], [], [time.time()]

    def fill():
        try:
            for i in range(branches):
                with psycopg2.connect(f"{url}{i}") as db:
                    values = ",".join(f"({n}, 'a')" for n in range(1, 9))
                    rows(db, ";".join(f"INSERT INTO t{j} (id, column_0) VALUES {values}" for j in range(100)))
                db.close()
                done.append(i)
                last[0] = time.time()
        except psycopg2.Error as error:
            print(f"branch {len(done)} gave {error.pgcode} {error}", flush=True)

    def starts():
        try:
            return cluster.cli("start-node", NODE, timeout=45)[0] == 0
        except subprocess.TimeoutExpired:
            return False

    client = threading.Thread(target=fill, daemon=True)
    client.start()
    while client.is_alive() and cluster.pids(NODE) and time.time() - last[0] < 20:
        time.sleep(0.5)
    state = "dead" if not cluster.pids(NODE) else "stuck for 20 s" if client.is_alive() else None
    cluster.kill(NODE, signal.SIGTERM)
    started = starts() or starts()
    if state or not started:
        times = open(f"{cluster.dir}/logs/{NODE}.log").read().count("OutOfMemoryError")
        raise Bug(
            f"after {len(done)} of {branches} branches had rows, {NODE} was {state or 'stopped'};"
            f" it starts again: {started}; it ran out of heap {times} times"
        )
    expect(cluster.sql("b0", "SELECT count(*) FROM t7"), [(8,)], "own rows")


run(main)
