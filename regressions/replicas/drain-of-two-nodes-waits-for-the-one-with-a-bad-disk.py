"""A drain of two nodes never ends if the second of them runs but cannot write its disk.

Promise: `config apply` "returns once the replicas have moved". "A move waits while the new node's disk has no room, or a
replica that is to stay is down. The node that is drained may be dead" (operating.md, Add or drain machines).
Trigger: production-2 and production-3 are drained together, and production-3 can write no file. Two replicas are sound.
Right: the moves end. In the control production-3 is dead instead.

Status: fixed
"""

import re
import resource
import subprocess
from pathlib import Path

from lib import CONTROL, PORT, Bug, Cluster, expect, run, shard_node


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    for node in ("branch-1", "branch-2", "branch-3", "branch-gateway-1"):
        cluster.kill(node)
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + shard_node("production-4", PORT + 60) + shard_node("production-5", PORT + 62))
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-[23]'\n(.+\n)*", "", file.read_text()))
    cluster.must("config", "credentials", str(file))
    cluster.start("production-4")
    cluster.start("production-5")

    if CONTROL:
        cluster.kill("production-3")
    else:
        resource.prlimit(cluster.pids("production-3")[0], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    cluster.sql("production", "INSERT INTO t VALUES (0)")
    try:
        cluster.must("config", "apply", str(drained), timeout=60)
    except subprocess.TimeoutExpired:
        for node in cluster.nodes():
            if node["cluster"] == "production":
                print(node["id"], node["up"], node.get("shards"), node.get("problem"))
        raise Bug("a shard of 101 rows with two sound replicas had not moved after 60 s")
    expect(cluster.sql("production", "SELECT count(*) FROM t"), [(101,)], "the rows")


run(main)
