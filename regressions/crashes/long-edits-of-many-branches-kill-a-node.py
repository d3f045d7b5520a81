"""Promise: DDL within the limits works, past them it gets 54000, and no node dies (docs/limits.md, docs/branches.md).

Trigger: branch after branch gets one comment of 900 KB, and then, on a cluster with a large branch node, one such default.
Right: one of them is refused, and no node exits. The control's texts are short.

Status: fixed
"""

import time

import psycopg2

from lib import Bug, CONTROL, Cluster, run

TEXT = "x" * (9 if CONTROL else 900_000)


def fill(memory, statement):
    cluster = Cluster(shards=1, memory=memory)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    processes = set(cluster.pids())
    for made in range(5 if CONTROL else 80):
        code, _ = cluster.cli("branch", "create", f"b{made}", timeout=60)
        try:
            if code == 0:
                cluster.sql(f"b{made}", "SET statement_timeout = 20000", statement.format(f"'{made}{TEXT}'"))
        except psycopg2.Error as error:
            code = error.pgcode
        if code or set(cluster.pids()) != processes:
            break
    time.sleep(2)
    print(f"{memory}: {code} after {made} branches", flush=True)
    if set(cluster.pids()) != processes:
        raise Bug(f"a node exited after {made} branches with: {statement}")
    cluster.close()


def main():
    fill("512MB", "COMMENT ON TABLE t IS {}")
    fill("6GB", "CREATE TABLE u (id int PRIMARY KEY, v text DEFAULT {})")


run(main)
