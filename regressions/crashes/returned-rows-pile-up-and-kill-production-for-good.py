"""Promise: a node stays within its memory. No node dies. A restart brings the acknowledged data back.

Trigger: one client runs `UPDATE documents SET views = views + 1 WHERE id = $1 RETURNING *`, one statement at a time, on
documents of 900 KB. Meanwhile the number of other clients with a small transaction open grows from 0 to 70.
There are 8 shards on nodes of 768MB, and no fault. REPLICAS=3 shows it on three replicas.
Right: no node exits (errors of class 53 are fine). The control returns only the id.

Status: fixed
"""

import os
import subprocess
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    replicas = int(os.environ.get("REPLICAS", "1"))
    cluster = Cluster(shards=8, replicas=replicas)

    def dead():
        return [f"production-{i + 1}" for i in range(replicas) if not cluster.pids(f"production-{i + 1}")]

    db, others = cluster.connect(), []
    rows(
        db,
        "CREATE TABLE documents (id int PRIMARY KEY, views int, body text)",
        "CREATE TABLE carts (id int PRIMARY KEY)",
    )
    by_shard = {}
    for i in range(40):
        rows(db, f"INSERT INTO documents VALUES ({i}, 0, repeat('x', 900000))")
        by_shard[rows(db, "SELECT * FROM anabranch_last_commit()")[0][0]] = i
    try:
        while len(others) < 70 and not dead():
            for i in by_shard.values():
                rows(db, f"UPDATE documents SET views = views + 1 WHERE id = {i} RETURNING {'id' if CONTROL else '*'}")
            others.append(cluster.connect())
            rows(others[-1], "BEGIN", f"INSERT INTO carts VALUES ({len(others)})")
    except psycopg2.Error as error:
        print(f"a statement gave {error.pgcode}", flush=True)
    first = dead()
    if not first:
        return
    cluster.kill()  # Also the gateways, so that nothing is sent again.
    try:
        cluster.cli("up", timeout=40)
    except subprocess.TimeoutExpired:
        pass
    time.sleep(15)
    raise Bug(
        f"{first} exited with {len(others)} transactions open; after a restart of everything, with no client, these are dead: {dead()}"
    )


run(main)
