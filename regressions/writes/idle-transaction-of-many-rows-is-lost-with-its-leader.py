"""A transaction that is idle when its leader is lost goes on.

Trigger: a transaction inserts 3,000 rows of 100 bytes and idles for 2 s. Then its shard's leader is killed.
Right: it commits.
With `control` it inserts 30 rows.

Status: fixed
"""

import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run

ROWS = 30 if CONTROL else 3000


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, words text)")
    connection = cluster.connect()
    try:
        rows(connection, "BEGIN", f"INSERT INTO t SELECT n, repeat('w', 100) FROM generate_series(1, {ROWS}) n")
        time.sleep(2)
        cluster.kill(cluster.leader())
        rows(connection, "COMMIT")
    except psycopg2.errors.SerializationFailure as error:
        raise Bug(f"the transaction was lost: {error}") from None
    expect(cluster.sql("production", "SELECT count(*) FROM t"), [(ROWS,)], "the rows")


run(main)
