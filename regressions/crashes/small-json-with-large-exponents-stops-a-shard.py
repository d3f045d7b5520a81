"""A JSON document of 500 bytes, with numbers such as 1e131071, goes into a table with a plain check. Its shard serves
nobody for a long time.

Status: fixed
"""
import threading
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, rows, run

DOCUMENT = '{"readings": [%s]}' % ",".join(["1e13" if CONTROL else "1e131071"] * 55)


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE events (id int PRIMARY KEY, body jsonb CHECK (jsonb_typeof(body) = 'object'))",
        "CREATE TABLE orders (id int PRIMARY KEY, n int)",
        "INSERT INTO orders VALUES (1, 0)",
    )
    other = cluster.connect()
    rows(other, "SET statement_timeout = '10s'")

    def insert():
        try:
            cluster.sql("production", f"INSERT INTO events VALUES (1, '{DOCUMENT}')")
        except psycopg2.Error as error:
            print("the insert gave", error.pgcode)

    writer = threading.Thread(target=insert, daemon=True)
    writer.start()
    end, waited, errors = time.time() + 60, 0, []
    while time.time() < end:
        began = time.time()
        try:
            rows(other, "UPDATE orders SET n = n + 1 WHERE id = 1")
        except psycopg2.Error as error:
            errors.append(error.pgcode)
        if time.time() - began > 3:
            waited += time.time() - began
        elif not writer.is_alive():
            break
        time.sleep(0.1)
    if waited > 5:
        raise Bug(f"updates of another table waited {waited:.0f} s in all, and gave {errors}")


run(main)
