"""The node of a forgotten move deletes the only copy of the commits of its last ten seconds.

Promise: no acknowledged write is lost.
Trigger: a running cluster is copied. A follower moves to an added node, a row is written, and all nodes end at once.
The copies are put back, and make other moves. Then the added node starts.
Right: it sets its replica aside. The control writes no row, so the copies hold everything and the replica is deleted.

Status: fixed
"""

import re
import shutil
import signal
from pathlib import Path

from lib import CONTROL, PORT, Cluster, expect, run, shard_node, until


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    file, plan = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "plan.toml")
    nodes = [node["id"] for node in cluster.nodes() if node["cluster"] != "branch"]

    def add(number):
        file.write_text(file.read_text() + shard_node(f"production-{number}", PORT + 60 + 2 * number))
        cluster.must("config", "credentials", str(file))
        cluster.start(f"production-{number}")

    def drain(*names):
        plan.write_text(re.sub(rf"\[\[node]]\nid = '({'|'.join(names)})'\n(.+\n)*", "", file.read_text()))
        cluster.must("config", "apply", str(plan))

    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    until(lambda: cluster.leader() == "production-1", 120, "the preferred leader")
    cluster.send(None, signal.SIGSTOP)
    shutil.copytree(f"{cluster.dir}/data", f"{cluster.dir}/early", ignore=shutil.ignore_patterns("scratch"))
    cluster.send(None, signal.SIGCONT)
    add(4)
    drain("production-3")
    if not CONTROL:
        cluster.sql("production", "INSERT INTO t VALUES (2)")
    cluster.kill()

    for node in nodes:
        shutil.rmtree(cluster.data(node))
        shutil.copytree(f"{cluster.dir}/early/{node}", cluster.data(node))
        cluster.start(node)
    add(5)
    cluster.leader()
    drain("production-3", "production-4")
    drain("production-4", "production-5")
    cluster.start("production-4")
    added = Path(cluster.data("production-4"))
    until(lambda: not (added / "shard-0").exists(), 60, "the added node's giving up")
    expect(len(list(added.glob("set-aside/*"))), 0 if CONTROL else 1, "the replicas that the added node keeps")


run(main)
