"""On a failing disk a replica hands over, and a slow leader does so within seconds. `status` says why a node cannot work.

Trigger: the disk of a branch shard's leader hangs (its syncs never return). The other two replicas are sound.
Right: the lead moves, and the first `branch create` returns. With `control` the hung disk is a follower's.

Status: fixed
"""

import time

from disks import HUNG_SYNCS, Disks
from lib import Bug, CONTROL, Cluster, expect, run, until


def main():
    disks = Disks(HUNG_SYNCS)
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)")
    time.sleep(12)  # the lead has settled on its preferred node
    leader = cluster.leader("branch")
    hung = next(n for n in ("branch-3", "branch-2") if n != leader) if CONTROL else leader
    disks.spoil(hung)
    cluster.must("branch", "create", "dev", "--no-wait")
    try:
        until(lambda: cluster.must("branch", "status", "dev")["state"] == "live", 60, "seeding")
    except TimeoutError:
        raise Bug(
            f"after 60 s a branch of one row is still seeding, with problem {cluster.must('branch', 'status', 'dev').get('problem')}; the disk of "
            f"{hung} hangs, {cluster.leader('branch')} leads, and the nodes that are not up are {[n['id'] for n in cluster.nodes() if not n['up']]}"
        )
    expect(cluster.sql("dev", "SELECT * FROM t"), [(1, 0)], "the branch's rows")


run(main)
