"""Promise: after --accept-data-loss, a replica that returns can acknowledge new writes without storing them.

docs/replication.md: "If one of those returns, it notices that the group went another way and replaces its state."
It does not if it has trimmed its log past the place where the group went on. It takes every entry below its own
base for one that it has, stores none, acknowledges all, and is shown as up.

Trigger: production-3 is down while 150 MB are written. Then production-1 loses its disk and production-2 is cut off,
and the operator accepts the loss of those 150 MB. production-2 returns, and all three are up. After that, ordinary
faults: production-1 is paused while 100 rows are inserted, and then production-3 is paused for 5 s.

Right: those 100 rows, acknowledged long after the accepted loss, are all there.
The control writes 5 MB in place of 150, so that no log is trimmed.

Status: fixed
"""

import os
import shutil
import signal
import time
from pathlib import Path

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run, until


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB", retention="16MB")
    for n in (1, 2, 3):
        cluster.kill(f"branch-{n}")  # They play no part.
    connection = cluster.connect()
    rows(connection, "CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE wide (id int PRIMARY KEY, body text)")

    def production_is_up():
        return all(n["up"] for n in cluster.nodes() if n["cluster"] == "production")

    until(production_is_up, 60, "production is not up")
    cluster.kill("production-3")
    for i in range(50 if CONTROL else 1500):
        rows(connection, f"INSERT INTO wide VALUES ({i}, '{os.urandom(50_000).hex()}')")
    time.sleep(3)

    cluster.send("production-2", signal.SIGSTOP)
    cluster.kill("production-1")
    shutil.rmtree(cluster.data("production-1"))
    for node in ("production-3", "production-1"):
        cluster.must("start-node", node, "--accept-data-loss", "0")
    # The gateway has seen the lost writes, so it ends its connections. It does so once.
    try:
        rows(connection, "INSERT INTO t VALUES (0)")
    except psycopg2.Error:
        # psycopg2 does not show why an idle connection was ended, not even by PostgreSQL.
        log = Path(f"{cluster.dir}/logs/production-gateway-1.log").read_text()
        if not connection.closed or log.count("starting afresh") != 1:
            raise
        connection = cluster.connect()
        rows(connection, "INSERT INTO t VALUES (0)")
    cluster.send("production-2", signal.SIGCONT)
    time.sleep(5)
    until(lambda: production_is_up() and cluster.leader() == "production-1", 90, "production is not up again")
    print("all three are up; the accepted loss left", rows(connection, "SELECT count(*) FROM wide")[0][0], "wide rows")

    one, three = cluster.pids("production-1")[0], cluster.pids("production-3")[0]
    os.kill(one, signal.SIGSTOP)
    for i in range(1, 101):
        rows(connection, f"INSERT INTO t VALUES ({i})")
    os.kill(three, signal.SIGSTOP)
    os.kill(one, signal.SIGCONT)
    time.sleep(5)
    os.kill(three, signal.SIGCONT)
    time.sleep(2)
    until(production_is_up, 60, "production is not up at the end")
    expect(
        cluster.sql("production", "SELECT count(*) FROM t WHERE id > 0")[0][0],
        100,
        "rows acknowledged after the accepted loss",
    )


run(main)
