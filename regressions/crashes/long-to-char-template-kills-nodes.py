"""`to_char` or `to_date` with a template of some megabytes ends the gateway or the shard node that computes it.

Status: fixed
"""
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run

LENGTH = 70 if CONTROL else 7_000_000


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE users (id int PRIMARY KEY, joined timestamp, date_format text)",
        f"INSERT INTO users VALUES (1, '2024-01-31', repeat('-', {LENGTH}))",
    )
    ended = []
    for node, query in (
        ("production-gateway-1", f"SELECT to_date('2024', 'YYYY' || repeat('-', {LENGTH}))"),
        ("production-1", "SELECT length(to_char(joined, date_format)) FROM users WHERE id = 1"),
    ):
        try:
            cluster.sql("production", "SET statement_timeout = '5s'", query)
        except psycopg2.Error as error:
            print(error.pgcode, query)
            end = time.time() + (0 if error.pgcode in ("53200", "54000") else 15)
            while cluster.pids(node) and time.time() < end:
                time.sleep(0.5)
        if not cluster.pids(node):
            ended.append(node)
            cluster.start(node)
    if ended:
        raise Bug(f"one SELECT each ended {ended}")


run(main)
