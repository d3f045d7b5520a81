"""One ALTER of an empty table adds a column with a long default, and a check that reads it many times. Production's
node runs out of heap, at every start.

With the argument `branch` the statement runs on a branch, and ends the branch node in the same way.

Status: fixed
"""
import json
import sys
import threading
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, expect, run

KEYS = [f"text_{n}" for n in range(1500)]
DEFAULT = json.dumps({key: "x" * 100 for key in KEYS})
DATABASE, NODE = ("texts", "branch-1") if "branch" in sys.argv else ("production", "production-1")


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE shops (id int PRIMARY KEY)",
        "CREATE TABLE orders (id int PRIMARY KEY)",
        "INSERT INTO orders VALUES (1)",
    )
    if DATABASE != "production":
        cluster.branch(DATABASE)
    has_all = " AND ".join(f"texts ? '{key}'" for key in (KEYS[:3] if CONTROL else KEYS))

    def alter():
        try:
            cluster.sql(DATABASE, f"ALTER TABLE shops ADD texts jsonb DEFAULT '{DEFAULT}' CHECK ({has_all})")
        except psycopg2.Error as error:
            print(error.pgcode, str(error)[:200])

    client, end = threading.Thread(target=alter, daemon=True), time.time() + 40
    client.start()
    while client.is_alive() and cluster.pids(NODE) and time.time() < end:
        time.sleep(0.5)
    time.sleep(2)
    if not cluster.pids(NODE):
        cluster.cli("start-node", NODE)
        end = time.time() + 30
        while cluster.pids(NODE) and time.time() < end:
            time.sleep(0.5)
        try:
            if cluster.pids(NODE):
                cluster.sql(DATABASE, "SET statement_timeout = '15s'", "INSERT INTO orders VALUES (2)")
            again = "came back"
        except psycopg2.Error as error:
            again = f"gave {error.pgcode} after a restart"
        if not cluster.pids(NODE):
            again = "ended again after a restart"
        raise Bug(f"the DDL ended {NODE}. It {again}")
    expect(cluster.sql(DATABASE, "SET statement_timeout = '20s'", "SELECT id FROM orders"), [(1,)], "another table")


run(main)
