"""After a restore of the catalog and all shards from one moment, a gateway that kept running ends all DDL, branching and merging for good.

Promise: a cluster that is restored from one moment works as it did then, and gateways keep no state.
Trigger: a cold copy of every data folder; then one `branch create` and one write; then the catalog and both clusters are put back, and
a client writes one row through the gateway that was never stopped. Then every node is restarted.
Right: DDL works. The control also restarts the gateways at the restore.

Status: fixed
"""

import contextlib
import shutil
import signal
import subprocess

import psycopg2

from lib import Bug, CONTROL, Cluster, run

WITH_DATA = ("catalog-1", "production-1", "branch-1")


def stop(cluster):
    for node in WITH_DATA:
        cluster.kill(node, signal.SIGTERM)


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    stop(cluster)
    for node in WITH_DATA:
        shutil.copytree(cluster.data(node), f"{cluster.dir}/backup-{node}")
    cluster.must("up")
    cluster.branch("later")
    cluster.sql("production", "INSERT INTO t SELECT generate_series(1, 10)")

    stop(cluster)
    if CONTROL:
        cluster.kill()
    for node in WITH_DATA:
        shutil.rmtree(cluster.data(node))
        shutil.copytree(f"{cluster.dir}/backup-{node}", cluster.data(node))
    cluster.must("up")
    cluster.sql("production", "INSERT INTO t VALUES (11)")

    cluster.must("down")
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.cli("up", timeout=20)
    try:
        cluster.sql("production", "CREATE TABLE z (id int PRIMARY KEY)")
    except psycopg2.Error as error:
        raise Bug(f"{error.pgcode} {error.diag.message_primary}") from None


run(main)
