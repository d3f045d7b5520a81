"""After a merge that turns a `time` column into text, the table's next write ends production's nodes, at every start.

Status: fixed
"""
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, expect, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        f"CREATE TABLE depots (id int PRIMARY KEY, opens {'interval' if CONTROL else 'time'})",
        "INSERT INTO depots VALUES (1, '08:00')",
    )
    cluster.branch("hours", "ALTER TABLE depots ALTER opens TYPE text")
    cluster.merge("hours")
    try:
        cluster.sql("production", "SET statement_timeout = '10s'", "INSERT INTO depots VALUES (2, '09:00:00')")
    except psycopg2.Error as error:
        if cluster.pids("production-1"):
            raise
        cluster.cli("start-node", "production-1")
        time.sleep(10)
        again = "came back" if cluster.pids("production-1") else "ended again after a restart"
        raise Bug(f"the insert gave {error.pgcode}, and production-1 ended. It {again}")
    cluster.must("merge", "revert", "hours")
    expect(
        cluster.sql("production", "SELECT opens::text FROM depots ORDER BY id"),
        [("08:00:00",), ("09:00:00",)],
        "the rows after the revert",
    )


run(main)
