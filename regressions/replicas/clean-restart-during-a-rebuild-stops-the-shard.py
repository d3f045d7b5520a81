"""While a dead node's replica is being rebuilt, a clean restart of the leader stops the shard until the dead node is back.

Promise: "if one is gone and another crashes, the group waits for the one that is gone. A clean restart does not, unless the
one that goes meanwhile is the peer that holds its token" (replication.md, Restarts).
Trigger: production-3 is dead and is being drained. The move lasts, here because the new node cannot write yet. The two
sound nodes are restarted cleanly, one at a time, on disks that sync quickly. It is a race, so there are eight tries.
Right: the shards answer after each restart. The control asks for no move.

Status: fixed
"""

import re
import resource
import signal
import time
from pathlib import Path

from disks import Disks
from lib import CONTROL, PORT, Bug, Cluster, expect, run, shard_node, until

ADDED = shard_node("production-4", PORT + 60)
# Like a disk with a protected cache. It makes the stopping leader likelier to acknowledge its successor's first entry.
QUICK_SYNCS = "int fdatasync(int fd) { return 0; }"
SOUND = ("production-1", "production-2")


def main():
    Disks(QUICK_SYNCS)
    cluster = Cluster(shards=2, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    for node in ("branch-1", "branch-2", "branch-3", "branch-gateway-1", "production-3"):
        cluster.kill(node)
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-3'\n(.+\n)*", "", file.read_text()))
    cluster.must("config", "credentials", str(file))
    cluster.start("production-4")

    def problems(nodes):
        return {node["id"]: node.get("problem") for node in cluster.nodes() if node["id"] in nodes and not node["up"]}

    until(lambda: not problems(["production-4"]), 60, "production-4 is not up")
    resource.prlimit(cluster.pids("production-4")[0], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    if not CONTROL:
        cluster.must("config", "apply", str(drained), "--no-wait")
    for number, node in enumerate(SOUND * 4, 1):
        time.sleep(1)
        cluster.kill(node, signal.SIGTERM)
        cluster.start(node)
        try:
            until(lambda: not problems(SOUND), 30, "")
        except TimeoutError:
            lines = [
                f"{line[11:23]} {name} {line.split(' - ')[-1]}"
                for name in SOUND
                for line in Path(cluster.dir, "logs", f"{name}.log").read_text().splitlines()
                if re.search("Stopp|leads group|now has the voters", line) and "rehearsal" not in line
            ]
            print(*sorted(lines)[-14:], sep="\n")
            raise Bug(f"30 s after clean restart {number}, of {node}: {problems(SOUND)}")
        expect(cluster.sql("production", "SELECT count(*) FROM t"), [(100,)], "the rows")


run(main)
