"""After a restore, a new branch takes the id of one that only the branch cluster knows. Dropping it destroys the other's own writes.

Promise: operating.md (When a shard waits): "If production and the catalog are put back without the branch cluster
... `branch list` shows the branches that only it knows. They can be queried and dropped."
Trigger: production and the catalog are put back from copies of one moment, older than branch `old`. `branch create new` is
given while the branch cluster is still down.
Right: `old` is listed and keeps its rows until it is dropped. Instead it answers but is never listed, the creation of `new` does
not end, and `branch drop new` removes `old`.
Cause: `StalenessCheck.checkBranchOrders` lets commands in after one unanswered look, so `BranchCommands.create` takes a used
number. `BranchClusterCheck.isStray` then takes `old` for `new`, and `MirrorMachine.order` and `Drop` go by the id alone.
With `control` the branch cluster is started before the command.

Status: fixed
"""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Cluster, expect, run

RESTORED = "production-1", "catalog-1"


def read(cluster):
    try:
        return cluster.sql("old", "SELECT id FROM t ORDER BY id")
    except psycopg2.Error as error:
        return str(error).strip()[-35:]


def create(cluster):
    try:
        return cluster.cli("branch", "create", "new", timeout=45)
    except subprocess.TimeoutExpired:
        return "has not ended after 45 s"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    for node in RESTORED:
        cluster.kill(node, signal.SIGTERM)
    for node in RESTORED:
        shutil.copytree(cluster.data(node), f"{cluster.dir}/copy-{node}")
    cluster.must("up")
    cluster.branch("old", "INSERT INTO t VALUES (2)")
    for node in "branch-1", *RESTORED:
        cluster.kill(node, signal.SIGTERM)
    for node in RESTORED:
        shutil.rmtree(cluster.data(node))
        shutil.copytree(f"{cluster.dir}/copy-{node}", cluster.data(node))
        cluster.start(node)
    if CONTROL:
        cluster.start("branch-1")
        time.sleep(7)
    with ThreadPoolExecutor() as pool:
        created = pool.submit(create, cluster)
        time.sleep(6)
        if not CONTROL:
            cluster.start("branch-1")
        print("branch create new:", created.result())
    time.sleep(6)
    listed = "old" in [branch["name"] for branch in cluster.must("branch", "list")["branches"]]
    expect(read(cluster), [(1,), (2,)], "the rows of old")
    cluster.cli("branch", "drop", "new")
    expect(
        (listed, read(cluster)), (True, [(1,), (2,)]), "whether old was listed, and its rows after `branch drop new`"
    )


run(main)
