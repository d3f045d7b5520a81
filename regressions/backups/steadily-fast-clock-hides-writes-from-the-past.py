"""While production's clocks are steadily 25 s ahead, a branch of a time in an outage of the catalog lacks writes.

A time at which writes had gone on for over 10 s without a moment must be refused. The clocks are right again before
the branch is made. A time in an idle spell must still be given. The control leaves the clocks alone. Needs gcc.

Status: fixed
"""
import datetime
import os
import time

from clocks import Clock
from lib import CONTROL, Bug, Cluster, expect, run

REPLICAS = int(os.environ.get("REPLICAS", "1"))


def now():
    return datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def main():
    cluster = Cluster(replicas=REPLICAS, memory="512MB")
    catalog = [f"catalog-{n + 1}" for n in range(REPLICAS)]
    clock = Clock(cluster, *(f"production-{n + 1}" for n in range(REPLICAS)))
    clock.set_ahead(0 if CONTROL else 25)
    cluster.sql("production", "CREATE TABLE t (id serial PRIMARY KEY, v int)", "INSERT INTO t (v) VALUES (0)")
    time.sleep(15)
    idle = now()
    time.sleep(2)
    cluster.sql("production", "INSERT INTO t (v) VALUES (0)")
    time.sleep(3)
    for node in catalog:
        cluster.kill(node)
    for second in range(1, 26):
        cluster.sql("production", f"INSERT INTO t (v) VALUES ({second})")
        time.sleep(1)
    wanted = now()
    cluster.must("up")
    time.sleep(3)
    clock.set_ahead(0)

    code, answer = cluster.cli("branch", "create", "before", "--at", wanted)
    if not code:
        count = cluster.sql("before", "SELECT count(*) FROM t WHERE v > 0")[0][0]
        raise Bug(f"the branch has {count} of the 25 rows that were written in the 25 s before its time")
    assert "writes followed" in str(answer), answer
    cluster.must("branch", "create", "idle", "--at", idle)
    expect(cluster.sql("idle", "SELECT count(*) FROM t"), [(1,)], "the rows of the idle spell")


run(main)
