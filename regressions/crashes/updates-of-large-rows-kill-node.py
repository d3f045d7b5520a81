"""Clients that each update one large row, within the limit of 8 MB, run a production node of 1 GB out of memory.

Promise: overload gives back-pressure or an error of class 53 or 54, and no node dies.
Trigger: 16 rows of 7.5 MB on 8 shards. 16 connections each run UPDATE documents SET views = views + 1 on their own row, at once.
That is done up to 15 times.
Right: the updates commit, or some fail with 53200. The node lives.
Control: the same updates, one after another, twice.

Status: fixed, checked
"""

import glob
import threading

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=8, memory="1GB")
    clients, errors = [cluster.connect() for _ in range(16)], set()
    rows(
        clients[0],
        "CREATE TABLE documents (id int PRIMARY KEY, views int, body text)",
        *(f"INSERT INTO documents VALUES ({i}, 0, repeat('x', 7500000))" for i in range(16)),
    )

    def view(i):
        try:
            rows(clients[i], f"UPDATE documents SET views = views + 1 WHERE id = {i}")
        except psycopg2.Error as error:
            errors.add(str(error.pgcode))

    for turn in range(2 if CONTROL else 15):
        threads = [threading.Thread(target=view, args=(i,), daemon=True) for i in range(16)]
        for thread in threads:
            thread.start()
            if CONTROL:
                thread.join(60)
        for thread in threads:
            thread.join(60)
        if not cluster.pids("production-1"):
            logs = "".join(
                open(path, errors="replace").read() for path in glob.glob(f"{cluster.dir}/logs/production-1*")
            )
            raise Bug(
                f"production-1 died in round {turn + 1} (out of memory: {'OutOfMemory' in logs}); the clients got {sorted(errors)}"
            )
    expect([code for code in errors if code[:2] not in ("53", "54")], [], "other errors")


run(main)
