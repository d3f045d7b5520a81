"""`config apply` sends all nodes to an edited address of a running shard node, and the next reconnection stops production.

Promise (operating.md): "Shard nodes and their zones change by `config apply` ... the other settings take effect at a
restart", and a crash only costs time.
Trigger: the applied file has another `port` for production-1, which runs on with its own file. The command exits 0 and
all seems well, since connections stay. Later production-1 crashes and is started again, unchanged.
Right: the file is refused, or production is back once the node is. The control applies the file with the port unchanged.

Status: fixed, checked
"""
import os
import time

import psycopg2
from lib import CONTROL, PORT, Bug, Cluster, run

REPLICAS = int(os.environ.get("REPLICAS", "1"))


def main():
    cluster = Cluster(shards=1, replicas=REPLICAS, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    with open(f"{cluster.dir}/cluster.toml") as file:
        text = file.read()
    with open(f"{cluster.dir}/next.toml", "w") as file:
        file.write(text if CONTROL else text.replace(f"port = {PORT + 20}\n", f"port = {PORT + 60}\n"))
    if cluster.cli("config", "apply", f"{cluster.dir}/next.toml")[0]:
        return
    time.sleep(3)
    cluster.sql("production", "INSERT INTO t VALUES (1)")

    cluster.kill("production-1")
    cluster.start("production-1")
    end = time.time() + 45
    while True:
        try:
            return cluster.sql("production", "INSERT INTO t VALUES (2)")
        except psycopg2.Error as error:
            if time.time() > end:
                raise Bug(f"45 s after the node is back: {str(error).splitlines()[0]}")
            time.sleep(1)


run(main)
