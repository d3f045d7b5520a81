"""`config apply` moves more onto a node than its heap can hold. It dies at each start, and its shards stay down.

Promise: during a drain "writes, merges and branches go on" (operating.md). Branches are admitted only "if their tables fit
in 45% of each branch node's heap" (branches.md).
Trigger: a branch node of 2GB, with 22 branches that are within its limit, is drained into one of 512MB.
Right: the file is refused or the moves wait, and the branches go on. The control drains into a node of 2GB.

Status: fixed
"""

import re
import subprocess
import time
from pathlib import Path

import psycopg2
from lib import CONTROL, HOME, PORT, Bug, Cluster, expect, rows, run, shard_node

ADDED = shard_node("branch-2", PORT + 60, memory="2GB" if CONTROL else "512MB")


def count(cluster):
    try:
        return cluster.sql("b0", "SELECT count(*) FROM t0")
    except psycopg2.Error as error:
        return f"{error.pgcode} {str(error).splitlines()[0]}"


def main():
    cluster = Cluster(shards=8, memory="2GB")
    connection = cluster.connect()
    rows(connection, "".join(f"CREATE TABLE t{i} (id int PRIMARY KEY, v int);" for i in range(500)))
    rows(connection, "INSERT INTO t0 (id) SELECT generate_series(1, 100)")
    for i in range(22):
        cluster.branch(f"b{i}")

    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'branch-1'\n(.+\n)*", "", file.read_text()))
    cluster.must("config", "credentials", str(file))
    cluster.start("branch-2")
    apply = subprocess.Popen([f"{HOME}/anabranch", "config", "apply", drained, "--dir", cluster.dir])
    end = time.time() + 240
    while apply.poll() is None and cluster.pids("branch-2") and time.time() < end:
        time.sleep(1)
    apply.kill()
    count(cluster)

    log = Path(cluster.dir, "logs", "branch-2.log")
    if "OutOfMemoryError" in log.read_text():
        cluster.cli("start-node", "branch-2")
        end = time.time() + 60
        while cluster.pids("branch-2") and time.time() < end:
            time.sleep(1)
        deaths = log.read_text().count("Terminating due to java.lang.OutOfMemoryError")
        raise Bug(f"branch-2 ran out of memory in {deaths} of 2 starts, and a query gives: {count(cluster)}")
    expect(count(cluster), [(100,)], "the rows")


run(main)
