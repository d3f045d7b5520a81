"""Promise: a leader with one unreadable sector fails reads and writes for good, beside two sound replicas.

A bad sector does not give wrong bytes, it gives EIO; so does a flipped bit on btrfs or ZFS. The replica treats
only a wrong checksum as damage. After EIO it neither hands over nor refetches, and `status` shows it as up.

Trigger: production-1 keeps its data on btrfs. While it is stopped, one bit of a table's file flips on the device.
It starts, gets the lead back, and a client reads the table.
Needs root, loop devices and mkfs.btrfs.

With the argument `compaction`, a compaction meets the sector first. The replica then goes back to its last
flush every 3 s for ever, since that keeps the same file.

Right: a read may fail once, as with XX001; then a sound replica answers, and this one replaces its files.
The control flips no bit.

Status: fixed
"""

import glob
import mmap
import os
import shutil
import signal
import subprocess
import sys
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run, until


NODE = "production-1"
QUERY = "SELECT count(*), sum(length(note)) FROM t"


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    for n in (1, 2, 3):
        cluster.kill(f"branch-{n}")  # They play no part.
    disk, image = cluster.data(NODE), f"{cluster.dir}/disk.image"
    cluster.kill(NODE)
    shutil.rmtree(disk)
    os.mkdir(disk)
    with open(image, "wb") as file:
        file.truncate(1 << 30)
    subprocess.run(["mkfs.btrfs", "-q", image], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    try:
        cluster.start(NODE)
        connection = cluster.connect()
        rows(connection, "CREATE TABLE t (id int PRIMARY KEY, note text)")
        for start in range(0, 10_000, 1000):
            rows(
                connection,
                "INSERT INTO t VALUES "
                + ",".join(f"({i}, '{os.urandom(50).hex()}')" for i in range(start, start + 1000)),
            )
        until(lambda: cluster.leader() == NODE, 90, "the preferred replica does not lead")
        cluster.kill(NODE, signal.SIGTERM)
        if "compaction" not in sys.argv:
            cluster.start(NODE)  # The first start after a flush compacts the table.
            time.sleep(5)
            cluster.kill(NODE, signal.SIGTERM)

        # The largest file that has a filter holds the table.
        files = [open(path, "rb").read() for path in glob.glob(f"{disk}/shard-0/store-*/*.sst")]
        table = max((content for content in files if b"partitionedfilter" in content[-4096:]), key=len)
        page = table[len(table) // 8192 * 4096 :][:4096]
        # A process that has lost its arguments may still be closing its files.
        until(lambda: subprocess.run(["umount", disk]).returncode == 0, 30, "the disk stays busy")
        if not CONTROL:
            with open(image, "r+b") as file, mmap.mmap(file.fileno(), 0) as device:
                at = device.find(page)
                assert at > 0
                device[at] ^= 1
        subprocess.run(["mount", "-o", "loop", image, disk], check=True)
        cluster.start(NODE)
        try:
            until(lambda: cluster.leader() == NODE, 60, "the preferred replica does not lead again")
        except TimeoutError:
            with open(f"{cluster.dir}/logs/{NODE}.log") as log:
                rewinds = log.read().count("back to its last flush")
            if rewinds > 5:
                raise Bug(f"{NODE} went back to its last flush {rewinds} times in 60 s, and was never repaired")

        errors, end = [], time.time() + 40
        while time.time() < end:
            try:
                return expect(rows(connection, QUERY), [(10_000, 1_000_000)], "the table")
            except psycopg2.Error as error:
                errors.append(error)
                time.sleep(1)
        node = next(n for n in cluster.nodes() if n["id"] == NODE)
        raise Bug(
            f"all {len(errors)} reads in 40 s failed, the last with {errors[-1].pgcode} {errors[-1].diag.message_primary!r}; "
            f"status has {NODE} up: {node['up']}, {node['shards']}"
        )
    finally:
        cluster.kill()
        subprocess.run(["umount", "--lazy", disk])


run(main)
