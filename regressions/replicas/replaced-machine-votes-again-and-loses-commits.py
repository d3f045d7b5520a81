"""A machine that was replaced is let in again by a peer that lost its disk, and acknowledged rows are lost.

Promise: after `config replace` the others "refuse the old machine, even if it comes back", and may be given the new file "when
convenient"; a lost disk needs only a start; a group survives the loss of a minority of its disks, and waits rather than lose a write.
Trigger: the old machine comes back and stays on, refused. Later, rows are written while one replica is paused. Then the new
machine is down for a while, and the third replica starts with an empty disk. Only one disk is ever lost.
Right: the shard waits for the new machine, and then has every row. The control leaves the old machine off.

Status: fixed
"""

import shutil
import signal
import subprocess
import sys
import time

import psycopg2

from lib import CONTROL, Cluster, HOME, PORT, expect, rows, run, until


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    for node in ("branch-1", "branch-2", "branch-3", "branch-gateway-1"):
        cluster.kill(node)

    # The operator's folder, which is also the new machine's. The other machines keep the old file.
    office = f"{cluster.dir}/new-machine"
    shutil.copytree(f"{cluster.dir}/credentials", f"{office}/credentials")
    shutil.copy(f"{cluster.dir}/cluster.toml", office)
    new = Cluster.__new__(Cluster)
    new.home, new.port, new.urls, new.dir = HOME, PORT, {}, office
    sys.modules["lib"]._open.append(new)

    def up(node):
        return next(n for n in new.nodes() if n["id"] == node)["up"]

    cluster.kill("production-1")
    subprocess.run(
        [f"{HOME}/anabranch", "config", "replace", f"{office}/cluster.toml", "production-1", "--host", "127.0.0.2"],
        check=True,
        capture_output=True,
    )
    new.start("production-1")
    until(lambda: all(up(f"production-{i}") for i in (1, 2, 3)), 90, "the new machine did not catch up")
    if not CONTROL:
        cluster.start("production-1")
        time.sleep(3)
        print("the old machine:", next(n for n in cluster.nodes() if n["id"] == "production-1").get("problem"))

    cluster.send("production-2", signal.SIGSTOP)
    time.sleep(7)  # Until its connections are closed, so that no entry waits in their buffers.
    connection = cluster.connect()
    for i in range(101, 201):
        rows(connection, f"INSERT INTO t VALUES ({i})")

    new.kill("production-1")
    cluster.kill("production-3")
    shutil.rmtree(cluster.data("production-3"))
    cluster.send("production-2", signal.SIGCONT)
    cluster.start("production-3")
    try:
        print("rows while the new machine is down:", cluster.sql("production", "SELECT count(*) FROM t"))
    except psycopg2.Error as error:
        print("the shard waits:", str(error).strip())

    new.start("production-1")
    until(lambda: all(up(f"production-{i}") for i in (1, 2, 3)), 90, "not all replicas are up")
    expect(
        cluster.sql("production", "SELECT count(*) FROM t"), [(200,)], "acknowledged rows, with all three replicas up"
    )


run(main)
