"""After the shards and the catalog are put back to before a move, the gateway never finds the shard again.

Promise: if "all shards are put back together, they answer as of the copy", and a gateway that had seen the lost data
"forgets its schemas, users and serial values, and takes new connections at once" (operating.md).
Trigger: the shard moves to an added node after the copy. That node is then stopped, as the docs say, and every shard node
and the catalog are put back. The gateway, which holds no data, is only restarted.
Right: the rows of the copy. The control moves nothing.

Status: fixed
"""

import re
import shutil
import time
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Cluster, expect, run, shard_node

ADDED = shard_node("production-2", PORT + 60)
NODES = ("production-1", "branch-1", "catalog-1")


def count(cluster, seconds):
    end = time.time() + seconds
    while True:
        try:
            return cluster.sql("production", "SELECT count(*) FROM t")
        except psycopg2.Error as error:
            if time.time() > end:
                return str(error).strip()
            time.sleep(1)


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    cluster.must("down")
    for node in NODES:
        shutil.copytree(cluster.data(node), f"{cluster.dir}/copy/{node}")

    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    original = file.read_text()
    file.write_text(original + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-1'\n(.+\n)*", "", file.read_text()))
    cluster.must("up")
    if not CONTROL:
        cluster.must("config", "apply", str(drained))
    cluster.sql("production", "DELETE FROM t WHERE id > 10")
    cluster.must("down")

    file.write_text(original)
    for node in NODES:
        shutil.rmtree(cluster.data(node))
        shutil.move(f"{cluster.dir}/copy/{node}", cluster.data(node))
    for node in (*NODES, "production-gateway-1"):
        cluster.start(node)
    got = count(cluster, 30)
    print([(node["id"], node["up"], node.get("problem")) for node in cluster.nodes()])
    if got != [(100,)]:
        cluster.kill("production-gateway-1")
        Path(cluster.data("production-gateway-1"), "layout").unlink(missing_ok=True)
        cluster.start("production-gateway-1")
        print("without the gateway's file 'layout':", count(cluster, 20))
    expect(got, [(100,)], "the rows of the copy")


run(main)
