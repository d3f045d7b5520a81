"""The array that an `unnest` goes through is in no account of memory. One short SELECT with twenty of them ends the
gateway.

Status: fixed
"""
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run

ELEMENTS = 4_000 if CONTROL else 400_000


def main():
    cluster = Cluster(shards=1)
    columns = ", ".join(f"unnest(string_to_array(repeat('a{n},', {ELEMENTS}), ','))" for n in range(20))
    try:
        cluster.sql("production", "SET statement_timeout = '60s'", f"SELECT {columns} LIMIT 1")
    except psycopg2.Error as error:
        if error.pgcode in ("53200", "54000"):
            return
        end = time.time() + 15
        while cluster.pids("production-gateway-1"):
            if time.time() > end:
                raise
            time.sleep(0.5)
        raise Bug("one SELECT ended production-gateway-1")


run(main)
