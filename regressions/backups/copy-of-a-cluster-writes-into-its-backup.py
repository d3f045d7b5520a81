"""A copy of a cluster, started from its disks on another network, writes into the original's running backup.

Neither notices. A restore of production's backup then has the copy's rows, or fails. In the control the copy is not started.

Needs root, for a network namespace.

Status: fixed
"""
import copy
import shutil
import subprocess
import tempfile
import time

import lib
from lib import CONTROL, HOME, PORT, Bug, Cluster, expect, run


def main():
    top = tempfile.mkdtemp(prefix="anabranch-store-")
    network = subprocess.Popen(["unshare", "--net", "sh", "-c", "ip link set lo up && exec sleep 900"])
    try:
        check(f"{top}/billing", ["nsenter", "--net", "--target", str(network.pid)])
    finally:
        network.kill()
        shutil.rmtree(top, ignore_errors=True)


def check(location, elsewhere):
    real = Cluster(shards=1, memory="512MB")
    real.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'old')")
    real.must("backup", "start", "--to", location)
    real.must("down")
    staging = copy.copy(real)
    staging.dir = tempfile.mkdtemp(prefix="anabranch-repro-")
    lib._open.append(staging)
    subprocess.run(["cp", "-a", f"{real.dir}/.", staging.dir], check=True)
    real.must("up")
    if not CONTROL:
        subprocess.run([*elsewhere, f"{HOME}/anabranch", "up", "--dir", staging.dir], check=True, capture_output=True)
    real.sql("production", "UPDATE t SET v = 'production'")
    time.sleep(6)
    if not CONTROL:
        subprocess.run([*elsewhere, "psql", real.url(), "-qc", "UPDATE t SET v = 'staging'"], check=True)
    time.sleep(6)
    staging.kill()
    time.sleep(4)
    stopped, verified = real.cli("backup", "stop"), real.cli("backup", "verify")
    print("stop:", stopped, "verify:", verified)
    if stopped[0] or "problem" in stopped[1]:
        return  # Production was told.
    real.kill()
    new = Cluster(shards=1, memory="512MB", port=PORT + 50)
    code, answer = new.cli("restore", "--from", location, "--at", stopped[1]["latest"])
    if code:
        raise Bug(f"the status named no problem, and the restore failed: {answer}")
    expect(new.sql("production", "SELECT v FROM t"), [("production",)], "the row in production's last moment")


run(main)
