"""A gateway that lost its folder takes a replaced machine for the shard: it returns old rows, and the writes it confirms are lost.

Promise: after `config replace` the others "refuse the old machine, even if it comes back", and get the new file "when
convenient". "If only the disk was lost, just start the node again. Its peers tell it of any replacement that it has forgotten."
Trigger: with one replica, the old machine comes back and is refused. While the new one restarts, the gateway starts empty.
Right: the gateway waits for the new machine, and no confirmed row is lost. In the control the gateway keeps its folder.

Status: fixed
"""

import shutil
import signal
import sys

import psycopg2
from lib import CONTROL, HOME, PORT, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")

    # The operator's folder, which is also the new machine's. The other machines keep the old file.
    new = Cluster.__new__(Cluster)
    new.home, new.port, new.urls, new.dir = HOME, PORT, {}, f"{cluster.dir}/new-machine"
    sys.modules["lib"]._open.append(new)
    shutil.copytree(f"{cluster.dir}/credentials", f"{new.dir}/credentials")
    shutil.copy(f"{cluster.dir}/cluster.toml", new.dir)
    cluster.kill("production-1", signal.SIGTERM)
    new.must(
        "config", "replace", f"{new.dir}/cluster.toml", "production-1", "--host", "127.0.0.1", "--port", str(PORT + 60)
    )
    shutil.copytree(cluster.data("production-1"), new.data("production-1"))
    new.start("production-1")
    cluster.start("production-1")
    cluster.sql("production", "INSERT INTO t VALUES (2)")
    confirmed = [(1,), (2,)]

    new.kill("production-1", signal.SIGTERM)
    cluster.kill("production-gateway-1", signal.SIGTERM)
    if not CONTROL:
        shutil.rmtree(cluster.data("production-gateway-1"))
    cluster.start("production-gateway-1")
    try:
        print("rows while the new machine is down:", cluster.sql("production", "SELECT id FROM t ORDER BY id"))
        cluster.sql("production", "INSERT INTO t VALUES (3)")
        confirmed.append((3,))
    except psycopg2.Error as error:
        print("the shard waits:", str(error).strip())

    new.start("production-1")
    cluster.kill("production-gateway-1", signal.SIGTERM)
    cluster.start("production-gateway-1")
    expect(cluster.sql("production", "SELECT id FROM t ORDER BY id"), confirmed, "the confirmed rows")


run(main)
