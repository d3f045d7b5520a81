"""On a failing disk a replica acknowledges nothing new, hands over, and recovers without a restart.

Trigger: for 1 s, up to twenty times, reads of a branch node's table files fail with EIO, as when a volume's path is lost for a moment.
Meanwhile production is written, and a branch with a unique index is being fed. Needs gcc.
Right: the feed may wait, but the node lives, and goes on once the disk does. With `control` no read fails.

Status: fixed
"""

import glob
import signal
import time

from disks import FAILED_READS, Disks
from lib import Bug, CONTROL, Cluster, expect, run


def main():
    disks = Disks(FAILED_READS)
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT g, g FROM generate_series(1, 50000) g",
    )
    cluster.branch("dev", "CREATE UNIQUE INDEX ON t (n, id)")
    cluster.must("branch", "create", "still", "--paused")
    cluster.sql("production", "UPDATE t SET n = n + 1 WHERE id % 5 = 0")
    cluster.must("branch", "wait", "dev")
    cluster.kill("branch-1", signal.SIGTERM), cluster.start("branch-1"), cluster.all_up()  # nothing is cached now
    for n in range(1, 21):
        cluster.branch(
            "other", f"ALTER TABLE t ALTER n TYPE numeric USING n + {n}", "CREATE UNIQUE INDEX ON t (id, (n + 1))"
        )
        cluster.sql("other", "INSERT INTO t VALUES (0, 0)")
        cluster.must("branch", "drop", "other")  # its sweep flushes the store, so the newest records are in a file
        time.sleep(2)
        CONTROL or disks.spoil("branch-1")
        cluster.sql("production", f"UPDATE t SET n = n + 1 WHERE id % 700 = {n}")
        time.sleep(1)
        CONTROL or disks.mend("branch-1")
        time.sleep(1)
        if not cluster.pids("branch-1"):
            break
    if not cluster.pids("branch-1"):
        log = "".join(open(path).read() for path in glob.glob(f"{cluster.dir}/logs/branch-1*"))
        where = [
            line.strip()
            for line in log[log.find("Stopping:") :].splitlines()[:24]
            if "Replica." in line or "ShardMachine." in line or "RocksStore." in line
        ]
        raise Bug(f"branch-1 exited: {where}")
    cluster.must("branch", "wait", "dev")
    expect(cluster.sql("dev", "SELECT n FROM t WHERE id = 7000"), [(7001,)], "the branch's row")


run(main)
