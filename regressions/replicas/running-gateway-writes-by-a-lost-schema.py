"""After a restore of the catalog and all shards from one moment, a gateway that kept running stores a value in the wrong column.

Promise: a cluster that is restored from one moment works as it did then, and gateways keep no state. An acknowledged write is never changed.
Trigger: a cold copy of every data folder; a merge that renames two columns; the restore. Every statement on the table then gets 40001,
while `status` says that all is up. One CREATE TABLE brings production to the version that the gateway has cached, with another meaning.
Right: the UPDATE sets `price`. The control also restarts the gateways at the restore.

Status: fixed, checked
"""

import shutil
import signal

from lib import CONTROL, Cluster, expect, run

WITH_DATA = ("catalog-1", "production-1", "branch-1")


def stop(cluster):
    for node in WITH_DATA:
        cluster.kill(node, signal.SIGTERM)


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production", "CREATE TABLE t (id int PRIMARY KEY, price int, net int)", "INSERT INTO t VALUES (1, 10, 8)"
    )
    stop(cluster)
    for node in WITH_DATA:
        shutil.copytree(cluster.data(node), f"{cluster.dir}/backup-{node}")
    cluster.must("up")
    cluster.branch("b", "ALTER TABLE t RENAME price TO gross", "ALTER TABLE t RENAME net TO price")
    cluster.merge("b")
    cluster.sql("production", "SELECT * FROM t")

    stop(cluster)
    if CONTROL:
        cluster.kill()
    for node in WITH_DATA:
        shutil.rmtree(cluster.data(node))
        shutil.copytree(f"{cluster.dir}/backup-{node}", cluster.data(node))
    cluster.must("up")
    cluster.sql("production", "CREATE TABLE z (id int PRIMARY KEY)")
    cluster.sql("production", "UPDATE t SET price = 99 WHERE id = 1")

    cluster.kill("production-gateway-1")
    cluster.start("production-gateway-1")
    expect(cluster.sql("production", "SELECT price, net FROM t"), [(99, 8)], "price and net")


run(main)
