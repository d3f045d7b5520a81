"""A plain SELECT needs no room on the disk: b66318f8 answered one of any size from a shard whose disk is full.

Trigger: another file takes all the free room on the disk of a shard with one replica. Then a lone SELECT reads 3 MB, again and again.
Right: its rows, as a SELECT of one row gets. With `control` the disk is not filled.

Needs root and unshare. The small disk is a tmpfs in a mount namespace of the script's own.

Status: fixed, checked
"""

import os
import shutil
import subprocess
import sys
import time

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_OWN_MOUNTS": "1"})

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def count(connection, statement):
    began = time.time()
    try:
        return len(rows(connection, statement))
    except psycopg2.Error as error:
        return f"{error.pgcode} after {time.time() - began:.0f} s: {error}".strip()


def main():
    c = Cluster(shards=1, memory="512MB")
    data = c.data("production-1")
    c.kill("production-1", 15)
    shutil.move(data, data + ".kept")
    os.mkdir(data)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m,mode=700", "tmpfs", data], check=True)
    try:
        shutil.copytree(data + ".kept", data, dirs_exist_ok=True)
        c.start("production-1")
        connection = c.connect()
        rows(
            connection,
            "CREATE TABLE t (k int PRIMARY KEY, p text)",
            "INSERT INTO t SELECT n, repeat('x', 300) FROM generate_series(1, 10000) n",
            "SET statement_timeout = '5s'",
        )
        if not CONTROL:
            subprocess.run(["dd", "if=/dev/zero", f"of={data}/filler", "bs=1M"], capture_output=True)
        end = time.time() + 8
        attempt = 0
        while time.time() < end:
            attempt += 1
            before = count(connection, "SELECT * FROM t WHERE k = 1")
            got = count(connection, "SELECT * FROM t")
            if got != 10000:
                after = count(connection, "SELECT * FROM t WHERE k = 1")
                raise Bug(f"query {attempt} gave {got}; one of one row gave {before} before it, and {after} after it")
            time.sleep(0.1)
        print(attempt, "queries")
    finally:
        c.kill()
        subprocess.run(["umount", "-l", data])


run(main)
