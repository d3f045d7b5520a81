"""A store whose flush has met a full disk takes writes again once there is room, and a merge can be made.

Promise (replication.md, On disk): on a full disk a replica recovers without a restart or a peer.
Trigger: the only replica's disk is filled while a merge's build is held, and the build's first step then flushes the store.
Right: within 20 s of the room coming back, writes work, and the merge, applied again if it was refused, keeps every row. The control fills nothing.
Needs root, to mount a small disk.

Status: fixed
"""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run, until

NODE = "production-1"


def takes_a_write(cluster):
    try:
        return cluster.sql("production", "INSERT INTO t VALUES (0, 0) ON CONFLICT (id) DO UPDATE SET n = 0 RETURNING n")
    except psycopg2.Error:
        return None


def main():
    cluster = Cluster(shards=1, memory="512MB")
    disk = cluster.data(NODE)
    cluster.kill(NODE, signal.SIGTERM)
    shutil.move(disk, f"{cluster.dir}/moved")
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m,mode=700", "tmpfs", disk], check=True)
    try:
        shutil.copytree(f"{cluster.dir}/moved", disk, dirs_exist_ok=True)
        with tempfile.TemporaryDirectory() as points, ThreadPoolExecutor() as pool:
            cluster.start(NODE, env={"ANABRANCH_FAILPOINTS": points})
            cluster.sql(
                "production",
                "CREATE TABLE t (id int PRIMARY KEY, n int)",
                "INSERT INTO t SELECT i, i FROM generate_series(1, 50000) i",
            )
            cluster.branch("b", "CREATE INDEX ON t (n)")
            held, ballast = Path(points, "build.started.reached"), Path(disk, "ballast")
            Path(points, "build.started").write_text("freeze")
            merge = pool.submit(cluster.merge, "b")
            until(held.exists, 60, "no build")
            cluster.sql("production", "UPDATE t SET n = n + 1 WHERE id <= 20000")
            with open(ballast, "wb") as file:
                os.posix_fallocate(file.fileno(), 0, 1 if CONTROL else shutil.disk_usage(disk).free)
            held.unlink()
            time.sleep(3)
            failed = any("No space left" in log.read_text() for log in Path(disk).rglob("LOG*"))
            if not failed and not CONTROL:
                raise RuntimeError("RocksDB did not meet the full disk")
            ballast.unlink()
            try:
                until(lambda: takes_a_write(cluster), 20, "")
            except TimeoutError:
                raise Bug("no write works 20 s after the room came back") from None
            try:
                merge.result()
            except RuntimeError as refused:
                expect("No space left" in str(refused), True, f"whether {refused} names the disk")
                cluster.merge("b")
        expect(cluster.sql("production", "SELECT count(*) FROM t WHERE n >= 0"), [(50001,)], "the rows")
    finally:
        cluster.kill()
        subprocess.run(["umount", "--lazy", disk])


run(main)
