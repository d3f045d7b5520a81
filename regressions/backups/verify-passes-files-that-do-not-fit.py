"""A store gets the log files of a copy of itself, in which a copy of the cluster went another way.

Each file is sound by itself. Right: `backup verify` names one that does not fit. In the control nothing is mixed in.
With `released`, 0.4.0 writes the backup, and this one checks it.

Status: fixed
"""
import os
import shutil
import sys
import time
from datetime import datetime

from lib import CONTROL, HOME, Cluster, expect, released, run, until


def main():
    writer = released("0.4.0") if "released" in sys.argv else HOME
    cluster = Cluster(shards=2, replicas=3, memory="512MB", home=writer)
    store, data = f"{cluster.dir}/store", f"{cluster.dir}/data"

    def write(value):
        for row in range(20):
            cluster.sql("production", f"UPDATE t SET v = '{value}' WHERE id = {row}")
        now = time.time()
        latest = lambda: datetime.fromisoformat(cluster.must("backup", "status")["latest"])  # noqa: E731
        until(lambda: latest().timestamp() > now, 90, "the backup does not catch up")

    cluster.sql(
        "production", "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t SELECT generate_series(0, 19)"
    )
    cluster.must("backup", "start", "--to", store)
    write("common")
    cluster.must("down")
    for folder in (store, data):
        shutil.copytree(folder, f"{folder}.fork")
    cluster.must("up")
    write("one way")
    cluster.must("down")
    for folder in (store, data):
        os.rename(folder, f"{folder}.other")
        os.rename(f"{folder}.fork", folder)
    cluster.must("up")
    write("another way")
    write("and on")
    cluster.must("backup", "stop")
    if writer != HOME:
        cluster.must("down")
        cluster.home = HOME
        cluster.must("up")
    cluster.must("backup", "verify")

    if not CONTROL:
        for shard in (0, 1):
            shutil.copytree(f"{store}.other/shard-{shard}/log", f"{store}/shard-{shard}/log", dirs_exist_ok=True)
    code, answer = cluster.cli("backup", "verify")
    print(answer)
    expect((code, "does not fit" in str(answer)), (0, False) if CONTROL else (4, True), "verify")


run(main)
