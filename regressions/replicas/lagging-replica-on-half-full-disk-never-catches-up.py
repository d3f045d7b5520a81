"""Promise: a replica that was down for a while never catches up if its disk is over half full.

docs/operating.md sizes a replica's disk at 350 GB for 190 GB of data and 16 GB of change log, so 59% full.
A replica that has missed more than the Raft log keeps (64 to 128 MB) needs a snapshot. It fetches the whole of it
beside the store that it can no longer use, fills its disk to the last byte, and tries again for ever.

Trigger: production-3 has a disk of 1,300 MB, of which its data takes about 55%. It stops cleanly, 150 MB of rows
are replaced, and it starts again 35 s later.

Right: it is up again within 4 minutes; the script waits 60 s, where the control takes about 5.
The control gives it a disk of 2,600 MB.
Needs root, to mount a small disk.

Status: fixed
"""

import io
import os
import shutil
import signal
import subprocess
import time

from lib import Bug, CONTROL, Cluster, rows, run, until


NODE = "production-3"


def load(connection, table, first, count):
    """Rows of 10 KB, which do not compress."""
    for start in range(first, first + count, 100):
        text = "".join(f"{i}\t\\\\x{os.urandom(10_000).hex()}\n" for i in range(start, start + 100))
        with connection.cursor() as cursor:
            cursor.copy_expert(f"COPY {table} FROM STDIN", io.StringIO(text))


def main():
    cluster = Cluster(shards=1, replicas=3, memory="768MB", retention="16MB")
    for n in (1, 2, 3):
        cluster.kill(f"branch-{n}")  # They play no part.
    disk = cluster.data(NODE)

    def state():
        node = next(n for n in cluster.nodes() if n["id"] == NODE)
        return node["up"], node.get("problem"), shutil.disk_usage(disk).free >> 20

    cluster.kill(NODE)
    shutil.rmtree(disk)
    os.mkdir(disk)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={2600 if CONTROL else 1300}m,mode=700", "tmpfs", disk], check=True
    )
    try:
        cluster.start(NODE)
        connection = cluster.connect()
        rows(
            connection,
            "CREATE TABLE big (id int PRIMARY KEY, body bytea)",
            "CREATE TABLE hot (id int PRIMARY KEY, body bytea)",
        )
        load(connection, "big", 0, 64_000)
        load(connection, "hot", 0, 100)
        until(
            lambda: state()[0] and all(s["settled"] for n in cluster.nodes() if n["id"] == NODE for s in n["shards"]),
            90,
            "not settled",
        )
        cluster.kill(NODE, signal.SIGTERM)
        print(
            "when it stops:",
            shutil.disk_usage(disk).used >> 20,
            "MB used,",
            shutil.disk_usage(disk).free >> 20,
            "MB free",
        )

        stopped = time.time()
        for _ in range(150):  # The same 100 rows again and again, so the shard does not grow.
            rows(connection, "DELETE FROM hot")
            load(connection, "hot", 0, 100)
        time.sleep(max(3, stopped + 35 - time.time()))  # For 30 s the leader keeps its log for a silent follower.
        cluster.start(NODE)
        began = time.time()
        try:
            until(lambda: state()[0], 60, "")
            print(f"up after {time.time() - began:.0f} s")
        except TimeoutError:
            raise Bug("60 s after its start %s is not up: %r, with %d MB free" % (NODE, *state()[1:]))
    finally:
        cluster.kill()
        subprocess.run(["umount", "--lazy", disk])


run(main)
