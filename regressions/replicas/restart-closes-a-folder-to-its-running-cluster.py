"""`restart` must not put a node of this release into a cluster of 0.4.0, which it could neither join nor go back to.

Right: it is refused and names both ways on, and a stop of all nodes then upgrades the cluster with its rows.
The control leaves that restart out.

Status: fixed
"""
from lib import CONTROL, HOME, Cluster, expect, released, run, until


def main():
    cluster = Cluster(shards=1, memory="512MB", home=released("0.4.0"))
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.home = HOME
    if not CONTROL:
        before = sorted(cluster.pids())
        code, answer = cluster.cli("restart", "--patience", "30s")
        ways = [way in str(answer) for way in ("upgrade finish", "stop every node")]
        expect((code, ways), (3, [True, True]), f"the exit code, and the ways on in {answer}")
        expect(sorted(cluster.pids()), before, "the nodes' processes")
    cluster.must("down")
    cluster.must("up")
    expect(cluster.must("upgrade", "status")["state"], "ready", "the upgrade's state")
    cluster.must("restart", "production-1")
    cluster.must("upgrade", "finish")
    until(lambda: cluster.must("upgrade", "status")["state"] == "finished", 60, "the upgrade does not finish")
    expect(cluster.sql("production", "SELECT * FROM t"), [(1,)], "the rows")


run(main)
