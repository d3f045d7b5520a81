"""`?|` of a jsonb array and a list of keys counts no steps for its comparisons. One UPDATE of one row runs for over a
minute, and its shard serves nobody.

Status: fixed
"""
import threading
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run

KEYS = 3 if CONTROL else 40_000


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
        "CREATE TABLE lists (id int PRIMARY KEY, members jsonb)",
        "INSERT INTO lists SELECT 1, jsonb_agg('u' || n) FROM generate_series(1, 40000) n",
        "CREATE TABLE orders (id int PRIMARY KEY, n int)",
        "INSERT INTO orders VALUES (1, 0)",
    )
    keys = ",".join(f"v{n}" for n in range(KEYS))
    query = f"UPDATE lists SET members = NULL WHERE id = 1 AND members ?| '{{{keys}}}'::text[]"
    threading.Thread(target=answer, args=(cluster, 2, query), daemon=True).start()
    time.sleep(4)
    got = []
    while len(got) < 3 and None not in got:
        got.append(answer(cluster, 10, "SELECT n FROM orders WHERE id = 1"))
    if None not in got:
        raise Bug(f"after an update with a timeout of 2 s, reads of another table's row gave {got}")


run(main)
