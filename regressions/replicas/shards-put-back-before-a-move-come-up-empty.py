"""Production's nodes are put back from one moment, and a shard that has moved between them since comes up empty.

Promise: "put every shard back from one moment, in any order. If the schema has changed since, put the catalog back too",
and if "all shards are put back together, they answer as of the copy" (operating.md).
Trigger: production-1 is drained into production-2 after the copy. The schema does not change, so the catalog stays.
Right: the rows of the copy. But while the new holder's folder is empty, the shard waits, `status` says why, and the copy's
replica stays in place. The control drains nothing. With the argument `by-hand`, the operator moves `shard-0` across.

Status: fixed, checked
"""

import glob
import re
import shutil
import sys
import time
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Cluster, expect, run, shard_node, until

ADDED = shard_node("production-2", PORT + 60)
NODES = ("production-1", "production-2")
BY_HAND = "by-hand" in sys.argv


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
    shutil.move(f"{cluster.dir}/copy/production-1", cluster.data("production-1"))
    for node in (*NODES, "catalog-1", "production-gateway-1"):
        cluster.start(node)
    if not CONTROL:
        until(lambda: "none of its replicas has its data" in str(holder(cluster)), 120, "no wait in status")
        time.sleep(4)
        expect([shard["leader"] for shard in holder(cluster)["shards"]], [False], "whether the empty replica leads")
        try:
            expect(cluster.sql("production", "SELECT count(*) FROM t"), [(100,)], "the rows during the wait")
        except psycopg2.Error as error:
            expect(error.pgcode == "55000" or "shard 0 is unavailable" in str(error), True, f"a refusal in {error}")

    cluster.kill("production-2")
    shutil.rmtree(cluster.data("production-2"))
    shutil.move(f"{cluster.dir}/copy/production-2", cluster.data("production-2"))
    if BY_HAND:
        cluster.kill("production-1")
        shutil.move(f"{cluster.data('production-1')}/shard-0", cluster.data("production-2"))
    cluster.start("production-2")
    expect(until(lambda: count(cluster), 120, "the shard still waits"), [(100,)], "the rows of the copy")
    if not CONTROL and not BY_HAND:
        cluster.must("config", "apply", str(drained))
        cluster.kill("production-1")
        expect(count(cluster), [(100,)], "the rows once they have moved again")
    expect(glob.glob(f"{cluster.dir}/data/*/set-aside/*"), [], "the replicas that were set aside")


def holder(cluster):
    return next(node for node in cluster.nodes() if node["id"] == "production-2")


def count(cluster):
    try:
        return cluster.sql("production", "SELECT count(*) FROM t")
    except psycopg2.OperationalError:
        return None


run(main)
