"""The new hold of a mirror that is ahead of production outlasts its cause, and makes `merge apply` wait with no end.

Promise: `branch list` tells the truth; `merge apply` returns when done or refused.
Trigger: production's only replica is started on an older copy by mistake, takes no write, and then gets its latest folder back.
Right: the branch is fed again, since nothing is lost; and while the older copy runs, `merge apply` ends.
The control's copy is of the latest folder.

Status: fixed
"""

import shutil
import signal
import subprocess
import time

from lib import CONTROL, Cluster, expect, run


def save(cluster, name):
    cluster.kill("production-1", signal.SIGTERM)
    shutil.copytree(cluster.data("production-1"), f"{cluster.dir}/{name}")


def start_on(cluster, name):
    cluster.kill("production-1", signal.SIGTERM)
    shutil.rmtree(cluster.data("production-1"))
    shutil.copytree(f"{cluster.dir}/{name}", cluster.data("production-1"))
    cluster.must("up")
    time.sleep(3)


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.branch("b", "ALTER TABLE t ADD COLUMN note text")
    save(cluster, "old")
    cluster.must("up")
    cluster.sql("production", *(f"INSERT INTO t VALUES ({n})" for n in range(2, 12)))
    cluster.must("branch", "wait", "b")
    save(cluster, "latest")
    first = "latest" if CONTROL else "old"
    start_on(cluster, first)
    start_on(cluster, "latest")
    time.sleep(10)
    expect(cluster.sql("production", "SELECT count(*) FROM t"), [(11,)], "production")
    got = {"problem with the latest folder back": cluster.must("branch", "list")["branches"][0].get("problem")}

    start_on(cluster, first)
    cluster.must("merge", "request", "b")
    cluster.must("merge", "approve", "b")
    try:
        cluster.cli("merge", "apply", "b", timeout=40)
        got["merge apply hangs"] = False
    except subprocess.TimeoutExpired:
        got["merge apply hangs"] = True
    print("merge status:", cluster.cli("merge", "status", "b")[1].get("state"))
    expect(got, {"problem with the latest folder back": None, "merge apply hangs": False}, "the mirror")


run(main)
