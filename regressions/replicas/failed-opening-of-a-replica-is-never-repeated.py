"""A new replica that fails to open once cannot open again until its node restarts, so the move never ends.

Trigger: the added node cannot make the replica's log at first, as with a full disk. Here a file is in the way for 5 s.
Right: the move ends once that is mended. In the control nothing is in the way.

Status: fixed, checked
"""
import re
import time
from pathlib import Path

from lib import CONTROL, PORT, Bug, Cluster, expect, run, shard_node, until


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + shard_node("production-2", PORT + 60) + shard_node("branch-2", PORT + 62))
    drained.write_text(
        re.sub(r"\[\[node]]\nid = '\w+-1'\ncluster = '\w+'\nrole = 'shard'\n(.+\n)*", "", file.read_text())
    )
    cluster.must("up")
    obstacles = [Path(cluster.data(node), "shard-0", "raft") for node in ("production-2", "branch-2") if not CONTROL]
    for obstacle in obstacles:
        obstacle.parent.mkdir()
        obstacle.touch()
    cluster.must("config", "apply", str(drained), "--no-wait")
    time.sleep(5)
    for obstacle in obstacles:
        obstacle.unlink()
    try:
        until(lambda: not cluster.api("GET", "/config/moves")["moves"], 45, "the moves")
    except TimeoutError:
        raise Bug("the moves do not end")
    cluster.branch("after")
    expect(cluster.sql("after", "SELECT id FROM t"), [(1,)], "the rows")


run(main)
