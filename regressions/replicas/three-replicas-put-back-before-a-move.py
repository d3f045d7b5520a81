"""Production's nodes, with three replicas, are put back to before a move, and the catalog is not.

The added node is emptied with them, and the drained one is back. Right: with no step by the operator, the shard answers
as of the copies and takes writes. The control puts nothing back.

Status: fixed
"""
import re
import shutil
from pathlib import Path

from lib import CONTROL, PORT, Cluster, expect, run, shard_node

OLD = [f"production-{n}" for n in (1, 2, 3)]


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + shard_node("production-4", PORT + 60))
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-1'\n(.+\n)*", "", file.read_text()))
    cluster.must("up")
    for node in OLD + ["production-4"]:
        cluster.kill(node)
    shutil.copytree(
        f"{cluster.dir}/data", f"{cluster.dir}/images", ignore=shutil.ignore_patterns("catalog-*", "branch-*")
    )
    cluster.must("up")
    cluster.must("config", "apply", str(drained))
    cluster.sql("production", "INSERT INTO t VALUES (2)")
    for node in OLD + ["production-4"]:
        cluster.kill(node)
        if not CONTROL:
            shutil.rmtree(cluster.data(node))
            shutil.copytree(f"{cluster.dir}/images/{node}", cluster.data(node))
    cluster.must("up")
    found = cluster.sql("production", "INSERT INTO t VALUES (3)", "SELECT id FROM t ORDER BY id")
    expect(found, [(1,), (2,), (3,)] if CONTROL else [(1,), (3,)], "the rows")


run(main)
