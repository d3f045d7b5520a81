"""After a merge that rewrites a number with today's date, the table's next write ends production's nodes for good.

Status: fixed
"""
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run

YEAR = "2024" if CONTROL else "extract(year FROM current_date)::int"


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE trucks (id int PRIMARY KEY, age int)", "INSERT INTO trucks VALUES (1, 5)")
    cluster.branch(
        "years", f"ALTER TABLE trucks ALTER age TYPE int USING {YEAR} - age", "ALTER TABLE trucks RENAME age TO built"
    )
    cluster.merge("years")
    try:
        cluster.sql("production", "SET statement_timeout = '10s'", "INSERT INTO trucks VALUES (2, 2020)")
    except psycopg2.Error as error:
        if cluster.pids("production-1"):
            raise
        cluster.cli("start-node", "production-1")
        time.sleep(10)
        again = "came back" if cluster.pids("production-1") else "ended again after a restart"
        raise Bug(f"the insert gave {error.pgcode}, and production-1 ended. It {again}")


run(main)
