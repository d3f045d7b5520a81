"""One branch shard is put back from a copy, and a branch shows half of a transaction, or of a pause.

Right: the branches that it tore refuse statements, `branch list` says why, and they can be dropped and made again. Another
branch goes on. The control puts nothing back.

Status: fixed, checked
"""

import shutil
import signal

import psycopg2

from lib import CONTROL, Cluster, expect, run

NODE = "branch-1"
LOST = "shard 1 has lost work"


def total(cluster, branch):
    try:
        return cluster.sql(branch, "SELECT sum(n) FROM t")[0][0]
    except psycopg2.Error as error:
        return LOST if LOST in str(error) else str(error)


def main():
    cluster = Cluster(memory="512MB")
    shard, saved = f"{cluster.data(NODE)}/shard-1", f"{cluster.dir}/copy"
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT i, 1 FROM generate_series(1, 10) i",
    )
    for name in "written", "paused", "idle":
        cluster.must("branch", "create", name)
    cluster.must("branch", "pause", "paused")
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(shard, saved)
    cluster.start(NODE)

    cluster.sql("written", "UPDATE t SET n = 3")
    cluster.must("branch", "resume", "paused")
    cluster.sql("production", "UPDATE t SET n = 2")
    cluster.must("branch", "pause", "paused")
    cluster.kill(NODE, signal.SIGTERM)
    if not CONTROL:
        shutil.rmtree(shard)
        shutil.copytree(saved, shard)
    cluster.start(NODE)

    cluster.must("branch", "wait", "idle")
    totals = [total(cluster, name) for name in ("written", "paused", "idle")]
    expect(totals, [30, 20, 20] if CONTROL else [LOST, LOST, 20], "the sums")
    torn = [it["name"] for it in cluster.must("branch", "list")["branches"] if LOST in (it.get("problem") or "")]
    expect(torn, [] if CONTROL else ["written", "paused"], "the branches with a problem")
    cluster.must("branch", "drop", "written")
    cluster.branch("written", "UPDATE t SET n = 4")
    expect(total(cluster, "written"), 40, "the sum on the new branch")


run(main)
