"""A cluster that is put back to before a move serves the old rows until the added node calls, which takes seconds.

Trigger: a replica moves to an added node, which runs on. All other nodes get their old folders back, and keep the new
cluster file. The catalog starts 12 s after production. A client reads all the while.
Right: it never gets the old count, and `status` says why. The control puts nothing back.

Status: fixed
"""
import contextlib
import os
import re
import shutil
import threading
import time
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Cluster, expect, rows, run, shard_node, until

REPLICAS = int(os.environ.get("REPLICAS", "1"))
ADDED = "production-4"


def main():
    cluster = Cluster(shards=1, replicas=REPLICAS, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    old = [node["id"] for node in cluster.nodes()]
    cluster.must("down")
    shutil.copytree(f"{cluster.dir}/data", f"{cluster.dir}/images")
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + shard_node(ADDED, PORT + 60))
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-1'\n(.+\n)*", "", file.read_text()))
    cluster.must("up")
    cluster.must("config", "apply", str(drained))
    cluster.sql("production", "INSERT INTO t VALUES (2)")

    for node in old:
        cluster.kill(node)
    for node in [] if CONTROL else old:
        shutil.rmtree(cluster.data(node))
        shutil.copytree(f"{cluster.dir}/images/{node}", cluster.data(node))
    seen = []

    def read():
        while True:
            with contextlib.suppress(psycopg2.Error), contextlib.closing(cluster.connect()) as connection:
                seen.append(rows(connection, "SELECT count(*) FROM t")[0][0])
            time.sleep(0.02)

    threading.Thread(target=read, daemon=True).start()
    for role in ("production", "catalog"):
        for node in filter(lambda name: name.startswith(role), old):
            threading.Thread(target=cluster.cli, args=("start-node", node), daemon=True).start()
        time.sleep(12)
    until(lambda: 2 in seen or f"was moved to {ADDED}" in str(cluster.nodes()), 90, "neither rows nor a reason")
    time.sleep(5)
    expect(seen.count(1), 0, "the answers with the old count")


run(main)
