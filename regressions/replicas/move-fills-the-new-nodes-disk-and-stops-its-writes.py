"""A move copies a replica into the new node's reserve of disk, then waits for good, and that node's own shard refuses writes.

Promise: "A move waits while the new node's disk has no room", and "writes, merges and branches go on meanwhile" (operating.md).
Trigger: production-1 is drained into production-2, which has 330 MB free: too little for the replica and the reserve of 256 MB.
Right: the move waits or is refused, and writes go on. The control has 900 MB free.

Needs root, to mount a small file system.

Status: fixed
"""

import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Bug, Cluster, rows, run, shard_node

ADDED = shard_node("production-2", PORT + 60, memory="768MB")


def main():
    cluster = Cluster(shards=2)
    disk = cluster.data("production-2")
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", disk], check=True)
    try:
        drain(cluster, disk)
    finally:
        cluster.kill()
        subprocess.run(["umount", "--lazy", disk])


def drain(cluster, disk):
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-1'\n(.+\n)*", "", file.read_text()))
    cluster.must("up")
    cluster.must("config", "apply", str(file))
    connection = cluster.connect()
    rows(connection, "CREATE TABLE t (id serial PRIMARY KEY, pad bytea)")
    for _ in range(200):
        connection.cursor().execute("INSERT INTO t (pad) VALUES (%s)", [os.urandom(1 << 20)])

    size = shutil.disk_usage(disk).used + ((900 if CONTROL else 330) << 20)
    subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
    rows(connection, "INSERT INTO t (pad) SELECT NULL FROM generate_series(1, 20)")
    cluster.cli("config", "apply", str(drained), "--no-wait")
    refusals, end = [], time.time() + 40
    while time.time() < end:
        try:
            rows(connection, "INSERT INTO t (pad) SELECT NULL FROM generate_series(1, 20)")
        except psycopg2.Error as error:
            refusals.append(f"{error.pgcode} {str(error).splitlines()[0]}")
        time.sleep(1)
    print(
        [
            (node["id"], node["up"], node.get("shards"), node.get("problem"))
            for node in cluster.nodes()
            if node["id"] in ("production-1", "production-2")
        ]
    )
    if refusals:
        raise Bug(
            f"{len(refusals)} writes failed in 40 s, with {shutil.disk_usage(disk).free >> 20} MB left: {refusals[-1]}"
        )


run(main)
