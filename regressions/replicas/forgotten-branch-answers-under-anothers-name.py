"""A branch that is listed as `forgotten-ID` cannot be queried under that name. It answers, and takes writes, under the other branch's.

Promise (operating.md, When a shard waits): dropped branches that return "can be queried and dropped. One whose name is taken is listed as forgotten-ID".
Trigger: branch x is dropped and made again after a copy of the branch cluster, which is then put back.
Cause: BranchClusterCheck.listAsForgotten renames it only in the catalog; BranchService.resolve goes by the shards' own names.
The control gives the second branch another name.

Status: fixed
"""

import shutil
import signal

import psycopg2

from lib import CONTROL, Cluster, expect, run, until

NODE = "branch-1"
SECOND = "y" if CONTROL else "x"


def read(cluster, branch):
    try:
        return cluster.sql(branch, "SELECT v FROM t")
    except psycopg2.Error:
        return None


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (v text PRIMARY KEY)")
    cluster.branch("x", "INSERT INTO t VALUES ('first')")
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(cluster.data(NODE), f"{cluster.dir}/copy")
    cluster.start(NODE)
    cluster.must("branch", "drop", "x")
    cluster.branch(SECOND, "INSERT INTO t VALUES ('second')")
    cluster.kill(NODE, signal.SIGTERM)
    shutil.rmtree(cluster.data(NODE))
    shutil.copytree(f"{cluster.dir}/copy", cluster.data(NODE))
    cluster.start(NODE)
    (returned,) = until(
        lambda: [b["name"] for b in cluster.must("branch", "list")["branches"] if b["name"] != SECOND], 30, "not listed"
    )
    expect((read(cluster, returned), read(cluster, SECOND)), ([("first",)], None), f"{returned}, and the lost {SECOND}")


run(main)
