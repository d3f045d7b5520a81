"""Production is put back without half of a commit, and refuses. A live branch answers with the other half.

Right: the branch refuses too, also while that production is down, and answers once production has its latest folder back.
A branch that was paused before the commit goes on. The control puts back only the branch cluster, and its branches always answer.

Status: fixed, checked
"""

import contextlib
import shutil
import signal

import psycopg2

from lib import CONTROL, Cluster, expect, run, until

LOST = "shard 1 has lost work"


def total(cluster, database):
    try:
        return cluster.sql(database, "SELECT sum(n) FROM t")[0][0]
    except psycopg2.Error as error:
        return LOST if LOST in str(error) else str(error)


def expect_sums(cluster, live, when):
    with contextlib.suppress(TimeoutError):
        until(lambda: total(cluster, "live") == live, 30, "the feed")
    expect(total(cluster, "live"), live, f"the live branch's sum {when}")
    expect(total(cluster, "paused"), 10, f"the paused branch's sum {when}")


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT i, 1 FROM generate_series(1, 10) i",
    )
    cluster.branch("live")
    cluster.branch("paused")
    cluster.must("branch", "pause", "paused")
    shard = f"{cluster.data('production-1')}/shard-1"
    folders = [cluster.data("branch-1")] + ([] if CONTROL else [shard])
    cluster.must("down")
    for n, folder in enumerate(folders):
        shutil.copytree(folder, f"{cluster.dir}/copy-{n}")
    cluster.must("up")
    cluster.sql("production", "UPDATE t SET n = 2")
    cluster.must("down")
    shutil.copytree(shard, f"{cluster.dir}/latest")
    for n, folder in enumerate(folders):
        shutil.rmtree(folder)
        shutil.move(f"{cluster.dir}/copy-{n}", folder)

    live = 20 if CONTROL else LOST
    cluster.must("up")
    expect_sums(cluster, live, "after the start")

    cluster.kill("production-1", signal.SIGTERM)
    cluster.kill("branch-1", signal.SIGKILL)
    cluster.start("branch-1")
    expect_sums(cluster, live, "while production is down")

    if not CONTROL:
        shutil.rmtree(shard)
        shutil.move(f"{cluster.dir}/latest", shard)
    cluster.start("production-1")
    expect_sums(cluster, 20, "once production is whole")


run(main)
