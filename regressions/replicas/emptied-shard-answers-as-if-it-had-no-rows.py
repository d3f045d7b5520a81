"""All replicas of one production shard start on empty disks, and found the shard anew.

Promise: a node that comes back with an empty disk gives no wrong answer, and `status` tells the truth.
Trigger: the only replica of one of two shards loses its folder.
Right: no query counts the table without that shard's rows, no write goes to the new shard, and `status` names the mismatch. The control keeps the folder.

Status: fixed
"""

import shutil
import signal

import psycopg2

from lib import CONTROL, Cluster, expect, run


def attempt(cluster, statement):
    try:
        return cluster.sql("production", "SET statement_timeout = '5s'", statement) or "done"
    except psycopg2.Error as error:
        print(statement, "=>", error.pgcode, error.diag.message_primary, flush=True)
        return None


def main():
    cluster = Cluster(shards=2, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 20)")
    cluster.kill("production-1", signal.SIGTERM)
    if not CONTROL:
        shutil.rmtree(f"{cluster.data('production-1')}/shard-1")
    cluster.start("production-1")
    count = attempt(cluster, "SELECT count(*) FROM t")
    expect(count in (None, [(20,)]), True, f"the count {count} is right or refused")
    expect(
        attempt(cluster, "INSERT INTO t SELECT generate_series(1, 20) ON CONFLICT DO NOTHING") is None,
        not CONTROL,
        "refused",
    )
    named = any("none of its replicas has its data" in node.get("problem", "") for node in cluster.nodes())
    expect(named, not CONTROL, "status names the mismatch")


run(main)
