"""A CREATE TABLE of 10 KB has many columns of a domain with a long list. The catalog runs out of heap, at every start.

Status: fixed
"""
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run

COLUMNS = 2 if CONTROL else 800


def main():
    cluster = Cluster(shards=1)
    codes = ",".join(f'"K{n:05}"' for n in range(50_000))
    cluster.sql("production", f"CREATE DOMAIN code AS text CHECK ('[{codes}]'::jsonb ? VALUE)")
    columns = ", ".join(f"c{n} code" for n in range(COLUMNS))
    try:
        cluster.sql(
            "production", "SET statement_timeout = '15s'", f"CREATE TABLE claims (id int PRIMARY KEY, {columns})"
        )
    except psycopg2.Error as error:
        print(error.pgcode, str(error)[:200])
        time.sleep(5)
    if not cluster.pids("catalog-1"):
        cluster.cli("start-node", "catalog-1")
        end = time.time() + 30
        while cluster.pids("catalog-1") and time.time() < end:
            time.sleep(0.5)
        again = "came back" if cluster.pids("catalog-1") else "ended again after a restart"
        raise Bug(f"the DDL ended catalog-1. It {again}")
    cluster.sql("production", "SET statement_timeout = '30s'", "CREATE TABLE other (id int PRIMARY KEY)")


run(main)
