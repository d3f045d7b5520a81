"""A cluster that 0.4.0 left stuck on an unpinned way back starts on this build, with every row.

Its reverts must then give the right values too.
Status: fixed
"""
import datetime

import psycopg2
from lib import HOME, Cluster, expect, released, run, until


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB", home=released("0.4.0"))
    cluster.sql(
        "production", "CREATE TABLE t (id int PRIMARY KEY, opens time, age int)", "INSERT INTO t VALUES (1, '08:00', 5)"
    )
    cluster.branch("older")
    cluster.branch(
        "b", "ALTER TABLE t ALTER opens TYPE text, ALTER age TYPE int USING extract(year FROM current_date)::int - age"
    )
    cluster.merge("b")
    try:
        cluster.sql("production", "SET statement_timeout = '10s'", "INSERT INTO t VALUES (2, '09:00:00', 2020)")
    except psycopg2.Error:
        pass
    until(lambda: sum(not cluster.pids(f"production-{n}") for n in (1, 2, 3)) >= 2, 60, "0.4.0 did not stop")

    cluster.kill()
    cluster.home = HOME
    cluster.must("up")
    cluster.sql("production", "INSERT INTO t VALUES (3, '10:00:00', 2021)")
    year = datetime.datetime.now(datetime.timezone.utc).year
    read = "SELECT opens::text, age FROM t ORDER BY id"
    merged = [("08:00:00", year - 5), ("09:00:00", 2020), ("10:00:00", 2021)]
    expect(cluster.sql("production", read), merged, "the rows after the upgrade")
    cluster.must("merge", "revert", "b")
    reverted = [(opens, year - age) for opens, age in merged]
    expect(cluster.sql("production", read), reverted, "the rows after the revert")
    until(lambda: cluster.sql("older", read) == merged, 60, "the older branch, which rebased itself, is not fed")


run(main)
