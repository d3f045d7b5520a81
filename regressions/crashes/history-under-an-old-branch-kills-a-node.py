"""Promise: DDL works or is refused, and no node dies (docs/limits.md).

Trigger: one branch stays on its base, while production makes changes that take 1.8 MB each to describe. The catalog and
the branch nodes keep them all on their heaps. MEMORY sets the size of the shard nodes. The control makes two changes.

Status: fixed
"""

import os
import threading

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run, until


def main():
    cluster = Cluster(memory=os.environ.get("MEMORY", "512MB"))
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.branch("old")
    processes, db, done, codes = set(cluster.pids()), cluster.connect(), [], []

    def change():
        try:
            for i in range(2 if CONTROL else 200):
                rows(db, f"COMMENT ON TABLE t IS '{i}{'x' * 900_000}'")
                done.append(i)
        except psycopg2.Error as error:
            codes.append(error.pgcode)

    client = threading.Thread(target=change, daemon=True)
    client.start()
    until(lambda: not client.is_alive() or set(cluster.pids()) != processes, 240, "the changes did not end")
    if set(cluster.pids()) != processes:
        raise Bug(f"a node exited after {len(done)} changes")
    expect(codes, [] if CONTROL else ["54000"], f"the end of {len(done)} changes")
    cluster.must("branch", "drop", "old")
    rows(db, "COMMENT ON TABLE t IS NULL")
    expect(set(cluster.pids()), processes, "the nodes")


run(main)
