"""A branch has no duplicates, and a row's lock is exclusive.

Trigger: a branch has a key of its own, (account, code), and an open transaction there has updated a row. Another branch
merges a new primary key, and production changes that row's value of it. No fault.
Right: the transaction sees the row once, and a second writer waits for it, so the row ends with both increments.
Instead the transaction sees it twice, the second writer does not wait, and the row stays doubled, each copy with one
increment. With `control` nothing is merged.

Status: fixed
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run

KEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (account, %s)"
PAY = "UPDATE t SET paid = paid + 1 WHERE id = 1"


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (account int, id int, ref int NOT NULL, code int NOT NULL, paid int, PRIMARY KEY (account, id))",
        "INSERT INTO t VALUES (1, 1, 7, 10, 0)",
    )
    cluster.branch("b", KEY % "code")
    cluster.branch("other", KEY % "ref")
    first, second = cluster.connect("b"), cluster.connect("b")
    rows(first, "BEGIN", PAY)
    if not CONTROL:
        cluster.merge("other")
    cluster.sql("production", "UPDATE t SET ref = 20")
    cluster.must("branch", "wait", "b")
    later = ThreadPoolExecutor().submit(rows, second, PAY)
    try:
        seen = rows(first, "SELECT id FROM t")
        time.sleep(2)
        rows(first, "COMMIT")
        paid = 2
    except psycopg2.errors.SerializationFailure:
        rows(first, "ROLLBACK")
        seen, paid = [(1,)], 1
    later.result(60)
    got = seen, cluster.sql("b", "SELECT id, paid FROM t")
    expect(got, ([(1,)], [(1, paid)]), "the ids in the transaction, and the rows afterwards")


run(main)
