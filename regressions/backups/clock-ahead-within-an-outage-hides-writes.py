"""If production's clock is ahead only within an outage of the catalog, a branch of a time in it lacks writes.

The clock is 20 s ahead for the outage's first write. A time at which writes had gone on for over 10 s without
a moment must be refused. The control leaves the clock alone. Needs gcc.

Status: fixed
"""
import datetime
import time

from clocks import Clock
from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    clock = Clock(cluster, "production-1")
    connection = cluster.connect()
    rows(connection, "CREATE TABLE t (id serial PRIMARY KEY, v int)", "INSERT INTO t (v) VALUES (0)")
    time.sleep(3)
    cluster.kill("catalog-1")
    clock.set_ahead(0 if CONTROL else 20)
    written, end = 0, time.time() + 22
    while time.time() < end:
        rows(connection, "INSERT INTO t (v) VALUES (1)")
        clock.set_ahead(0)
        written += 1
        time.sleep(1)
    wanted = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    cluster.start("catalog-1")
    cluster.all_up()
    code, answer = cluster.cli("branch", "create", "before", "--at", wanted)
    if code:
        assert "writes followed" in str(answer), answer
    elif (count := cluster.sql("before", "SELECT count(*) FROM t WHERE v > 0")[0][0]) < written - 10:
        raise Bug(f"the branch has {count} of the {written} rows that were written in the 22 s before its time")


run(main)
