"""One UPDATE of one row, with a costly expression and a timeout of 2 s, holds its shard's loop until the bound of
steps. Other clients get errors.

Status: fixed
"""
import threading
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run

LENGTH = 200 if CONTROL else 200_000


def answer(cluster, timeout, statement):
    began = time.time()
    try:
        cluster.sql("production", f"SET statement_timeout = '{timeout}s'", statement)
    except psycopg2.Error as error:
        return f"{error.pgcode or 'no connection'} after {time.time() - began:.0f} s"


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE notes (id int PRIMARY KEY, body text)",
        f"INSERT INTO notes VALUES (1, repeat('a', {LENGTH}))",
        "CREATE TABLE orders (id int PRIMARY KEY, n int)",
        "INSERT INTO orders VALUES (1, 0)",
    )
    query = "UPDATE notes SET body = regexp_replace(body, '(a*b|a)', '', 'g') WHERE id = 1"
    threading.Thread(target=answer, args=(cluster, 2, query), daemon=True).start()
    time.sleep(4)
    began = time.time()
    got = answer(cluster, 10, "SELECT n FROM orders WHERE id = 1")
    if got or time.time() - began > 5:
        raise Bug(f"a read of another table's row took {time.time() - began:.0f} s, and gave {got or 'its row'}")


run(main)
