"""After production's clock has been ahead for one write, a branch of the past can lack long stretches of writes.

A time at which writes had gone on for over 10 s without a moment must be refused. With every clock right again,
it is given the last moment before the catalog went down. Only one node's wall clock is changed. Needs gcc.

Status: fixed
"""
import datetime
import time

from clocks import Clock
from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster()
    clock = Clock(cluster, "production-1")
    cluster.sql("production", "CREATE TABLE t (id serial PRIMARY KEY, v int)")
    clock.set_ahead(0 if CONTROL else 3600)
    cluster.sql("production", "INSERT INTO t (v) SELECT 0 FROM generate_series(1, 20)")
    clock.set_ahead(0)
    time.sleep(3)
    cluster.kill("catalog-1")
    for second in range(1, 26):
        cluster.sql("production", f"INSERT INTO t (v) VALUES ({second})")
        time.sleep(1)
    wanted = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    cluster.start("catalog-1")
    cluster.all_up()
    code, answer = cluster.cli("branch", "create", "before", "--at", wanted)
    print(wanted, answer)
    if code:
        assert code == 3, answer
    elif (count := cluster.sql("before", "SELECT count(*) FROM t WHERE v > 0")[0][0]) < 15:
        raise Bug(f"the branch has {count} of the 25 rows that were written in the 25 s before its time")


run(main)
