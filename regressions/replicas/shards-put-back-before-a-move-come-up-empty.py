"""Production's nodes are put back from one moment, and a shard that has moved between them since comes up empty.

Promise: rather than lose a write or give a wrong answer, a shard waits or refuses.
Trigger: production-1 is drained into production-2 after the copy. The schema does not change, so the catalog stays.
Right: the shard waits, `status` says why, and the copy's replica stays in place. It answers as of the copy once that
replica is on the node that now holds the shard. The control drains nothing.

Status: fixed
"""

import glob
import re
import shutil
import time
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Cluster, expect, run

ADDED = f"""
[[node]]
id = 'production-2'
cluster = 'production'
role = 'shard'
host = '127.0.0.1'
port = {PORT + 60}
memory = '512MB'
"""
NODES = ("production-1", "production-2")


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-1'\n(.+\n)*", "", file.read_text()))
    cluster.must("up")
    cluster.must("config", "apply", str(file))

    cluster.must("down")
    for node in NODES:
        shutil.copytree(cluster.data(node), f"{cluster.dir}/copy/{node}")
    cluster.must("up")
    if not CONTROL:
        cluster.must("config", "apply", str(drained))
    cluster.sql("production", "DELETE FROM t WHERE id > 10")

    cluster.must("down")
    for node in NODES:
        shutil.rmtree(cluster.data(node))
        shutil.move(f"{cluster.dir}/copy/{node}", cluster.data(node))
    for node in (*NODES, "catalog-1", "production-gateway-1"):
        cluster.start(node)
    time.sleep(8)
    expect(glob.glob(f"{cluster.dir}/data/*/set-aside/*"), [], "the replicas that were set aside")
    if not CONTROL:
        holder = next(node for node in cluster.nodes() if node["id"] == "production-2")
        expect("none of its replicas has its data" in holder.get("problem", ""), True, f"a wait in {holder}")
        expect([shard["leader"] for shard in holder["shards"]], [False], "whether the empty replica leads")
        try:
            expect(cluster.sql("production", "SELECT count(*) FROM t"), [(100,)], "the rows during the wait")
        except psycopg2.Error as error:
            expect(error.pgcode == "55000" or "shard 0 is unavailable" in str(error), True, f"a refusal in {error}")
        cluster.kill("production-1")
        cluster.kill("production-2")
        shutil.rmtree(f"{cluster.data('production-2')}/shard-0")
        shutil.move(f"{cluster.data('production-1')}/shard-0", cluster.data("production-2"))
        cluster.start("production-2")
    expect(cluster.sql("production", "SELECT count(*) FROM t"), [(100,)], "the rows of the copy")


run(main)
