"""Every replica of a branch shard shows the same rows, also one that applies old entries only after an upgrade.

Trigger: under 0.2.0, a replica is down while a branch deletes a row and
another merges a new primary key. After the upgrade it catches up, and production gives the row's new key to another.
Right: the branch shows the same rows whether that replica leads or another.
With `control` the replica stays up.

Status: fixed
"""

from lib import CONTROL, HOME, Cluster, expect, released, run, until


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB", home=released("0.2.0"))
    cluster.sql(
        "production",
        "CREATE TABLE t (a int, id int, code int NOT NULL, PRIMARY KEY (a, id))",
        "INSERT INTO t VALUES (1, 1, 10), (1, 2, 20)",
    )
    cluster.branch("b", "DELETE FROM t WHERE id = 1")
    cluster.branch("other", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)")
    # The lead returns only to the preferred replica.
    late = "branch-1"
    until(lambda: cluster.leader("branch") == late, 120, "the preferred replica does not lead")
    if not CONTROL:
        cluster.kill(late)
    cluster.merge("other")
    cluster.must("branch", "wait", "b")
    cluster.must("down")

    cluster.home = HOME
    cluster.must("up")
    cluster.sql("production", "UPDATE t SET code = 11 WHERE id = 1", "INSERT INTO t VALUES (1, 4, 10)")
    until(lambda: cluster.leader("branch") == late, 120, "the lead did not return")
    cluster.must("branch", "wait", "b")
    replayed = cluster.sql("b", "SELECT id FROM t ORDER BY id")
    cluster.kill(late)
    expect(replayed, cluster.sql("b", "SELECT id FROM t ORDER BY id"), "the rows of the replica that replayed")


run(main)
