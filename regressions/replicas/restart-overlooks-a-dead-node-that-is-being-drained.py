"""`restart` stops a second replica while a dead node is still being drained, since it knows only the nodes of the file.

Promise: "`anabranch restart` stops no node while another production replica is down" (guarantees.md).
Trigger: production-3 dies. The operator takes it out of the file, adds production-4 and runs `config apply --no-wait`. The move
lasts, here because the new node cannot write yet. The restart's command only leaves a mark.
Right: `restart` waits, and gives up when its patience ends. In the control the file still has the dead node.

Status: fixed
"""

import re
import resource
from pathlib import Path

from lib import CONTROL, PORT, Cluster, expect, run, shard_node

ADDED = shard_node("production-4", PORT + 60)


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    file, drained, mark = (Path(cluster.dir, name) for name in ("cluster.toml", "drained.toml", "restarted"))
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-3'\n(.+\n)*", "", file.read_text()))
    cluster.must("up")
    cluster.kill("production-3")
    resource.prlimit(cluster.pids("production-4")[0], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    cluster.must("config", "apply", str(drained), "--no-wait")
    if not CONTROL:
        file.write_text(drained.read_text())
    print("down, says status:", [node["id"] for node in cluster.nodes() if not node["up"]])
    cluster.cli("restart", "production-1", "--with", f"touch {mark}", "--patience", "10s")
    expect(mark.exists(), False, "whether it went on to stop one of the two live replicas")


run(main)
