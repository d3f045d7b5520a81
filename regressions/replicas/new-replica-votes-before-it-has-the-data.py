"""A moving replica becomes a voter before it has copied the mirror, so the shard stops if the new node dies during the copy.

Promise: a learner "counts for nothing", and is made a voter "once it has caught up and lacks no build or seed that the
leader has" (replication.md, Moving a replica).
Trigger: branch-1, whose log is short, is drained. The new node is killed once its status says that it lacks the mirror.
Right: the old node, which has everything, goes on answering. In the control the new node is killed before it gets the log.

Status: fixed
"""

import json
import os
import re
import resource
import subprocess
import time
import urllib.request
from pathlib import Path

import psycopg2
from lib import CONTROL, HOME, PORT, Cluster, expect, rows, run, shard_node

ADDED = shard_node("branch-2", PORT + 60, memory="768MB")


def main():
    cluster = Cluster(shards=2)
    connection = cluster.connect()
    rows(connection, "CREATE TABLE t (id serial PRIMARY KEY, pad bytea)")
    for _ in range(100):
        connection.cursor().execute("INSERT INTO t (pad) VALUES (%s)", [os.urandom(1 << 20)])
    cluster.branch("b", "SELECT count(*) FROM t")
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'branch-1'\n(.+\n)*", "", file.read_text()))
    cluster.must("up")
    token = Path(cluster.dir, "credentials", "monitor.token").read_text().strip()
    status = urllib.request.Request(
        f"http://127.0.0.1:{PORT + 61}/status", headers={"Authorization": f"Bearer {token}"}
    )

    if CONTROL:
        resource.prlimit(cluster.pids("branch-2")[0], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        cluster.must("config", "apply", str(drained), "--no-wait")
        time.sleep(3)
        cluster.kill("branch-2")
    else:
        apply = subprocess.Popen([f"{HOME}/anabranch", "config", "apply", drained, "--dir", cluster.dir])
        end = time.time() + 120
        while apply.poll() is None and time.time() < end:
            # A node reports the trouble of its voters alone.
            problem = json.load(urllib.request.urlopen(status)).get("problem", "")
            if "mirror" in problem or "snapshot" in problem:
                cluster.kill("branch-2")
                print("branch-2 was killed at:", problem)
                break
            time.sleep(0.05)
        apply.kill()
    print(*re.findall(r"Group . now has the voters.*", Path(cluster.dir, "logs", "branch-1.log").read_text()), sep="\n")
    try:
        got = cluster.sql("b", "SELECT count(*) FROM t")
    except psycopg2.Error as error:
        got = str(error).splitlines()[0]
    expect(got, [(100,)], "the branch's rows, while the old node is up")


run(main)
