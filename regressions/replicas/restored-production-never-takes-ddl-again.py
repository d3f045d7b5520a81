"""Production that is one DDL older than the catalog is not noticed: no DDL works again, and `status` says that all is up.

Promise (operating.md, When a shard waits): after all replicas of a production shard were put back from older copies, the writes since are
lost, and dropping every branch is all that is asked. `status` tells the truth.
Trigger: production's only replica is restored from a copy that is one CREATE TABLE old. Then every node is restarted.
Right: DDL works, or `status` names the mismatch as it does for an older catalog. The control's copy is made after the CREATE TABLE.

Status: fixed
"""

import contextlib
import shutil
import signal
import subprocess

import psycopg2

from lib import CONTROL, Cluster, expect, run


def copy(cluster):
    cluster.kill("production-1", signal.SIGTERM)
    shutil.copytree(cluster.data("production-1"), f"{cluster.dir}/backup")
    cluster.must("up")


def attempt(cluster, statement):
    try:
        cluster.sql("production", statement)
    except psycopg2.Error as error:
        print(statement, "=>", error.pgcode, error.diag.message_primary, flush=True)
        return error.pgcode


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    if not CONTROL:
        copy(cluster)
    cluster.sql("production", "CREATE TABLE payments (id int PRIMARY KEY)")
    if CONTROL:
        copy(cluster)
    cluster.kill("production-1", signal.SIGTERM)
    shutil.rmtree(cluster.data("production-1"))
    shutil.copytree(f"{cluster.dir}/backup", cluster.data("production-1"))
    cluster.start("production-1")
    got = {"read of an old table": attempt(cluster, "SELECT * FROM t")}
    cluster.must("down")
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.cli("up", timeout=30)
    got["read after a restart of all"] = attempt(cluster, "SELECT * FROM t")
    got["lost table made again"] = attempt(
        cluster, "CREATE TABLE IF NOT EXISTS payments (id int PRIMARY KEY)"
    ) or attempt(cluster, "SELECT * FROM payments")
    got["new table"] = attempt(cluster, "CREATE TABLE z (id int PRIMARY KEY)")
    if not any("older than the catalog" in node.get("problem", "") for node in cluster.nodes()):
        expect(got, dict.fromkeys(got), "errors while status names no mismatch")


run(main)
