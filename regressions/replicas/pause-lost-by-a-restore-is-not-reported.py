"""A branch shard that is put back from before a pause feeds the branch again, and it is still shown as paused.

Promise (branches.md, States): a paused branch stands still at one cut.
Trigger: the branch cluster is copied, a branch is paused, and the copy is put back.
Right: `branch status` says that the pause is lost, and `branch pause` makes a new one. The control copies after the pause.

Status: fixed
"""

import shutil
import signal
import time

from lib import Bug, CONTROL, Cluster, expect, run

NODE = "branch-1"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.branch("b")
    if CONTROL:
        cluster.must("branch", "pause", "b")
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(cluster.data(NODE), f"{cluster.dir}/copy")
    cluster.must("up")
    cluster.must("branch", "pause", "b")
    cluster.kill(NODE, signal.SIGTERM)
    shutil.rmtree(cluster.data(NODE))
    shutil.copytree(f"{cluster.dir}/copy", cluster.data(NODE))
    cluster.must("up")

    def moves(first):
        before = cluster.sql("b", "SELECT count(*) FROM t")
        cluster.sql("production", f"INSERT INTO t SELECT generate_series({first}, {first + 9})")
        time.sleep(3)
        return cluster.sql("b", "SELECT count(*) FROM t") != before

    moved, status = moves(1), cluster.must("branch", "status", "b")
    if moved and status["state"] == "paused" and not status.get("problem"):
        raise Bug("the branch moves, and is shown as paused with no problem")
    cluster.must("branch", "pause", "b")
    expect(moves(11), False, "it moves after another pause")
    expect(cluster.must("branch", "status", "b").get("problem"), None, "its problem")


run(main)
