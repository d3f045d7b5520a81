"""A copy of a cluster that is started while the original is down goes on with the original's backup.

The backup's latest time then has the copy's rows. In the control the copy is not started.

Status: fixed
"""
import copy
import shutil
import subprocess
import tempfile
import time

import lib
from lib import CONTROL, PORT, Cluster, expect, run


def main():
    top = tempfile.mkdtemp(prefix="anabranch-store-")
    try:
        check(f"{top}/billing")
    finally:
        shutil.rmtree(top, ignore_errors=True)


def check(location):
    real = Cluster(shards=1, memory="512MB")
    real.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'production')")
    real.must("backup", "start", "--to", location)
    real.must("down")
    staging = copy.copy(real)
    staging.dir = tempfile.mkdtemp(prefix="anabranch-repro-")
    lib._open.append(staging)
    subprocess.run(["cp", "-a", f"{real.dir}/.", staging.dir], check=True)
    if not CONTROL:
        staging.must("up")
        staging.sql("production", "UPDATE t SET v = 'staging'")
        time.sleep(20)
        print(staging.must("backup", "status"))
        staging.kill()
    new = Cluster(shards=1, memory="512MB", port=PORT + 50)
    new.must("restore", "--from", location)
    expect(new.sql("production", "SELECT v FROM t"), [("production",)], "the row in the backup's last moment")


run(main)
