"""`status` lists three replicas on nodes that are up, though one is still copying. Stopping one node on that word stops the shard.

Trigger: production-3 is lost and is drained onto production-4, whose copy lasts, here because it can write only 1 MB of its log.
Right: until it can vote, `status` shows that replica or its node otherwise than a sound one. The control waits for the move's end.

Status: fixed
"""
import os
import re
import resource
import signal
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Bug, Cluster, expect, run, shard_node, until

ADDED = shard_node("production-4", PORT + 60)


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, pad text)")
    cluster.sql("production", *(f"INSERT INTO t VALUES ({n}, '{os.urandom(15000).hex()}')" for n in range(200)))
    for node in ("branch-1", "branch-2", "branch-3", "branch-gateway-1", "production-3"):
        cluster.kill(node)
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-3'\n(.+\n)*", "", file.read_text()))
    cluster.must("config", "credentials", str(file))
    cluster.start("production-4")
    until(lambda: any(n["id"] == "production-4" and n["up"] for n in cluster.nodes()), 60, "production-4 is not up")
    if not CONTROL:
        resource.prlimit(cluster.pids("production-4")[0], resource.RLIMIT_FSIZE, (1 << 20, resource.RLIM_INFINITY))
    cluster.must("config", "apply", str(drained), *(() if CONTROL else ("--no-wait",)))

    def whole():
        up = [
            n
            for n in cluster.nodes()
            if n["cluster"] == "production" and n["up"] and n.get("shards") and "problem" not in n
        ]
        marks = {
            str({k: v for k, v in n["shards"][0].items() if k not in ("leader", "settled") and type(v) in (bool, str)})
            for n in up
        }
        return len(up) == 3 and len(marks) == 1 and up

    try:
        shown = until(whole, 20, "")
    except TimeoutError:
        assert not CONTROL
        return print(cluster.nodes())
    cluster.kill("production-2", signal.SIGTERM)
    try:
        expect(cluster.sql("production", "SELECT count(*) FROM t"), [(200,)], "the rows")
    except psycopg2.Error as error:
        raise Bug(f"status showed {shown[-1]}; after stopping production-2: {str(error).splitlines()[0]}")


run(main)
