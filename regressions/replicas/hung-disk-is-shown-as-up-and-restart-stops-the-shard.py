"""`up` is true and /health is 200 only for a node that has caught up. `restart` takes a node only while the rest are up,
and holds no write for long and fails none.

Trigger: the disk of a production follower has hung for 30 s (its syncs never return), under about 20 writes a second.
Then the operator restarts the other follower with `anabranch restart`.
Right: `status` shows the hung node as not up, and so `restart` waits and touches nothing. With `control` no disk hangs.

Status: fixed
"""

import threading
import time

import psycopg2

from disks import HUNG_SYNCS, Disks
from lib import Bug, CONTROL, Cluster, rows, run


def main():
    disks = Disks(HUNG_SYNCS)
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    client, waits, errors = cluster.connect(), [], []
    rows(client, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)")
    time.sleep(12)  # the lead has settled on its preferred node
    leader = cluster.leader()
    hung, other = (n for n in ("production-1", "production-2", "production-3") if n != leader)

    def write():
        while True:
            began = time.time()
            try:
                rows(client, "UPDATE t SET n = n + 1 WHERE id = 1")
            except psycopg2.Error as error:
                errors.append(error.pgcode)
            waits.append(time.time() - began)
            time.sleep(0.05)

    threading.Thread(target=write, daemon=True).start()
    if not CONTROL:
        disks.spoil(hung)
    time.sleep(30)
    up = next(n["up"] for n in cluster.nodes() if n["id"] == hung)
    before = len(waits)
    code, _ = cluster.cli("restart", other, "--patience", "40s")
    time.sleep(3)
    slowest = max(waits[before:])
    print(
        f"{before} writes so far; {hung} up: {up}; restart of {other} exited {code}; slowest write {slowest:.2f} s; errors {errors}"
    )
    if up and not CONTROL or slowest > 2 or errors:
        raise Bug(
            f"{hung} had synced nothing for 30 s and {before} writes, and was shown with up = {up}; `restart {other}` held a write for {slowest:.1f} s, errors {errors}"
        )


run(main)
