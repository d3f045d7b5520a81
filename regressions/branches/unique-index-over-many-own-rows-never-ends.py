"""A branch takes 2,000,000 own rows a shard, and up to a limit a statement works. Own rows go through later DDL and
rebases. A command goes on to its end, and no branch stops the others.

Trigger: a branch inserts 1,000,000 rows into a table of production's, and then runs CREATE UNIQUE INDEX. All values differ.
Right: the DDL ends. With `control` the same rows are production's.

Status: fixed
"""

import os
import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run

ROWS = int(os.environ.get("ROWS", 1_000_000))


def processor_seconds(pid):
    with open(f"/proc/{pid}/stat") as file:
        return sum(map(int, file.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def main():
    c = Cluster(shards=1, memory="1GB")
    c.sql("production", "CREATE TABLE t (k int PRIMARY KEY, v int)", "INSERT INTO t VALUES (0, 0)")
    c.branch("dev")
    dev, began = c.connect("dev"), time.time()
    writer = c.connect() if CONTROL else dev
    for first in range(1, ROWS, 100_000):
        rows(writer, f"INSERT INTO t SELECT g, g FROM generate_series({first}, {min(ROWS, first + 99_999)}) g")
    c.must("branch", "wait", "dev")
    patience = max(120, 4 * (time.time() - began))
    print(f"inserted in {time.time() - began:.0f} s", flush=True)

    ended = []

    def alter():
        try:
            ended.append(rows(dev, "CREATE UNIQUE INDEX ON t (v, k)"))
        except psycopg2.Error as error:
            ended.append(error)

    (pid,) = c.pids("branch-1")
    thread, began, used = threading.Thread(target=alter, daemon=True), time.time(), processor_seconds(pid)
    thread.start()
    thread.join(patience)
    spent = (
        f"{time.time() - began:.0f} s, in which the branch node used {processor_seconds(pid) - used:.0f} s of processor"
    )
    print(spent, dev.notices[-1:] if ended else "")
    if ended != [None]:
        raise Bug(f"the DDL {f'failed with {ended[0]}' if ended else 'has not ended'} after {spent}")


run(main)
