"""Production's nodes are put back to before a move of most replicas, and the catalog is not.

MOVED says how many of the three had moved. Right: the shard answers as of the copies, by itself or once the operator has
moved their folders across, and never as an empty one. The control puts nothing back.

Status: fixed
"""
import os
import re
import shutil
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Cluster, expect, run, shard_node, until

MOVED = int(os.environ.get("MOVED", "2"))
PAIRS = [(f"production-{n}", f"production-{n + 3}") for n in range(1, MOVED + 1)]
ALL = [f"production-{n}" for n in range(1, MOVED + 4)]


def ids(cluster):
    try:
        return cluster.sql("production", "SELECT id FROM t ORDER BY id")
    except psycopg2.Error as error:
        print(str(error).strip(), flush=True)
        return None


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + "".join(shard_node(new, PORT + 60 + 2 * n) for n, (_, new) in enumerate(PAIRS)))
    drained.write_text(re.sub(rf"\[\[node]]\nid = 'production-[1-{MOVED}]'\n(.+\n)*", "", file.read_text()))
    cluster.must("up")
    for node in ALL:
        cluster.kill(node)
        shutil.copytree(cluster.data(node), f"{cluster.dir}/images/{node}")
    cluster.must("up")
    cluster.must("config", "apply", str(drained))
    cluster.sql("production", "INSERT INTO t VALUES (2)")
    for node in ALL:
        cluster.kill(node)
        if not CONTROL:
            shutil.rmtree(cluster.data(node))
            shutil.copytree(f"{cluster.dir}/images/{node}", cluster.data(node))
    if cluster.cli("up")[0] and ids(cluster) is None:
        print("It waits:", [(n["id"], n.get("problem")) for n in cluster.nodes() if not n["up"]], flush=True)
        for old, new in PAIRS:
            cluster.kill(old)
            cluster.kill(new)
            shutil.rmtree(f"{cluster.data(new)}/shard-0", ignore_errors=True)
            shutil.move(f"{cluster.data(old)}/shard-0", cluster.data(new))
        cluster.cli("up")
    until(lambda: ids(cluster) is not None, 90, "the shard does not answer")
    found = cluster.sql("production", "INSERT INTO t VALUES (3)", "SELECT id FROM t ORDER BY id")
    expect(found, [(1,), (2,), (3,)] if CONTROL else [(1,), (3,)], "the rows")
    cluster.all_up()


run(main)
