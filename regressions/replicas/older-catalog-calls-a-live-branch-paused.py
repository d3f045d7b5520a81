"""A catalog from a copy that is older than a `branch resume` is not noticed: `branch pause` then exits 0, and the branch goes on moving.

Promise (operating.md, When a shard waits): an older catalog is noticed and named. A paused branch stands still.
Trigger: the only catalog is put back from a copy made while a branch was paused, which has since been resumed.
Right: `branch pause` works, or fails and says why. The control's copy is made after the resume.

Status: fixed
"""

import shutil
import signal
import time

from lib import CONTROL, Cluster, expect, run


def copy(cluster):
    cluster.kill("catalog-1", signal.SIGTERM)
    shutil.copytree(cluster.data("catalog-1"), f"{cluster.dir}/backup")
    cluster.start("catalog-1")


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.branch("b")
    cluster.must("branch", "pause", "b")
    if not CONTROL:
        copy(cluster)
    cluster.must("branch", "resume", "b")
    if CONTROL:
        copy(cluster)
    cluster.kill("catalog-1", signal.SIGTERM)
    shutil.rmtree(cluster.data("catalog-1"))
    shutil.copytree(f"{cluster.dir}/backup", cluster.data("catalog-1"))
    cluster.start("catalog-1")

    wrong = {}
    code, branch = cluster.cli("branch", "pause", "b", timeout=30)
    print(branch)
    if code == 0:
        cluster.sql("production", "INSERT INTO t VALUES (1)")
        time.sleep(2)
        wrong["rows that came after the pause"] = cluster.sql("b", "SELECT * FROM t")
    expect(wrong, dict.fromkeys(wrong, []), "after commands that exited 0")


run(main)
