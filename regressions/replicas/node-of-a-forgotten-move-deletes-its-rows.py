"""A node whose move the cluster has forgotten passes for a drained one, and deletes the only copy of later rows.

Promise: no acknowledged write is lost.
Trigger: the only replica moves to an added node. The others get their old folders back, and move it elsewhere. Then the added node starts.
Right: it sets its replica aside, and the rows can be had back. A node that was really drained deletes its own. The control puts nothing back.

Status: fixed, checked
"""

import re
import shutil
from pathlib import Path

from lib import CONTROL, PORT, Cluster, expect, run, shard_node, until

CONTROLLERS = ["catalog-1", "production-gateway-1"]


def main():
    cluster = Cluster(shards=1, memory="512MB")
    file, plan = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "plan.toml")
    first, added = Path(cluster.data("production-1")), Path(cluster.data("production-2"))

    def move_to(number):
        plan.write_text(re.sub(rf"\[\[node]]\nid = 'production-[^{number}]'\n(.+\n)*", "", file.read_text()))
        cluster.must("config", "apply", str(plan))

    def save(name):
        cluster.kill()
        shutil.copytree(f"{cluster.dir}/data", f"{cluster.dir}/{name}")

    def start_from(name, nodes):
        for node in nodes:
            shutil.rmtree(cluster.data(node))
            shutil.copytree(f"{cluster.dir}/{name}/{node}", cluster.data(node))
            cluster.start(node)

    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    save("early")
    file.write_text(file.read_text() + shard_node("production-2", PORT + 60))
    cluster.must("config", "credentials", str(file))
    cluster.must("up")
    move_to(2)
    cluster.sql("production", "INSERT INTO t VALUES (2)")
    until(lambda: not (first / "shard-0").exists(), 60, "the drained node's deletion")
    expect(list(first.glob("set-aside/*")), [], "what a drained node keeps")

    save("latest")
    file.write_text(file.read_text() + shard_node("production-3", PORT + 62))
    cluster.must("config", "credentials", str(file))
    start_from("latest" if CONTROL else "early", CONTROLLERS + ["production-2" if CONTROL else "production-1"])
    cluster.start("production-3")
    cluster.leader()
    for number in [3] if CONTROL else [3, 1]:
        move_to(number)
    if not CONTROL:
        cluster.start("production-2")
    until(lambda: not (added / "shard-0").exists(), 60, "the added node's giving up")
    kept = list(added.glob("set-aside/*"))
    expect(len(kept), 0 if CONTROL else 1, "the replicas that the added node keeps")
    if not CONTROL:
        cluster.kill()
        kept[0].rename(added / "shard-0")
        (added / "layout").unlink()
        start_from("latest", CONTROLLERS)
        cluster.start("production-2")
        cluster.leader()
    expect(cluster.sql("production", "SELECT count(*) FROM t"), [(2,)], "the acknowledged rows")


run(main)
