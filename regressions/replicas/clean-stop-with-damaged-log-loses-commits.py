"""Promise: one damaged log entry, on one replica of three, loses acknowledged commits.

Trigger: production-3 is paused, so 200 inserts are acknowledged by production-1 and production-2. Then
production-2 stops cleanly, one bit of its log flips, and it starts again. It cuts its log at the damage, but the
token of its clean stop still lets it vote at once. production-1 is paused for a few seconds just then, and
production-3 goes on, so the two replicas that lack the inserts elect one of themselves.

Right: a replica that has lost part of its log does not vote until it has caught up, so the shard waits for
production-1, and all 200 rows are there afterwards. The control flips no bit.

Status: fixed
"""

import glob
import os
import signal
import subprocess
import sys
import time

from lib import CONTROL, Cluster, expect, rows, run, until


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    for n in (1, 2, 3):
        cluster.kill(f"branch-{n}")  # They play no part.
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, note text)")
    until(lambda: cluster.leader() == "production-1", 90, "the preferred replica does not lead")
    one, three = cluster.pids("production-1")[0], cluster.pids("production-3")[0]

    os.kill(three, signal.SIGSTOP)
    connection = cluster.connect()
    for i in range(200):
        rows(connection, f"INSERT INTO t VALUES ({i}, 'row-{i:04}-row')")
    connection.close()
    cluster.kill("production-2", signal.SIGTERM)

    log = f"{cluster.data('production-2')}/shard-0/raft/log"
    if not CONTROL:
        with open(sorted(glob.glob(f"{log}/*.segment"))[-1], "r+b") as segment:
            segment.seek(segment.read().index(b"row-0050-row"))
            if "truncated" in sys.argv:
                segment.truncate()
            else:
                segment.write(b"s")  # One bit away from "r".

    def ballot():
        with open(f"{log}/ballot", "rb") as file:
            return file.read()

    # The ballot changes when the restarted replica joins its group.
    stopped, end = ballot(), time.time() + 20
    starting = subprocess.Popen(
        [f"{cluster.home}/anabranch", "start-node", "production-2", "--dir", cluster.dir],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    while ballot() == stopped and time.time() < end:
        time.sleep(0.0005)
    os.kill(one, signal.SIGSTOP)
    os.kill(three, signal.SIGCONT)
    time.sleep(6)
    os.kill(one, signal.SIGCONT)
    starting.wait()

    until(lambda: all(n["up"] for n in cluster.nodes() if n["cluster"] == "production"), 90, "production is not up")
    until(lambda: cluster.leader() == "production-1", 90, "the preferred replica does not lead again")
    expect(
        cluster.sql("production", "SELECT count(*) FROM t")[0][0],
        200,
        "acknowledged rows, with all three replicas up again",
    )


run(main)
