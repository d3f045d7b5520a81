"""Locks on rows are exclusive, and a branch has no duplicates.

Trigger: on a branch with a key of its own, an open transaction has updated a row. Another branch merges a new key,
production changes the row's value of it, and a second writer updates it. Then that merge is reverted, and the transaction commits.
Right: the second writer waits, or the first gets 40001. Instead both commit, and the row is doubled for good.
With `control` the merge is not reverted.

Status: fixed, checked
"""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run

KEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (account, {})"


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (account int, id int, ref int NOT NULL, code int NOT NULL, n int, PRIMARY KEY (account, id))",
        "INSERT INTO t VALUES (1, 1, -1, 20, 0)",
    )
    cluster.branch("b", KEY.format("code"))
    cluster.branch("other", KEY.format("ref"))
    first = cluster.connect("b")
    rows(first, "BEGIN", "UPDATE t SET n = n + 1")
    cluster.merge("other")
    cluster.sql("production", "UPDATE t SET ref = 25")
    cluster.must("branch", "wait", "b")
    second = ThreadPoolExecutor().submit(cluster.sql, "b", "UPDATE t SET n = n + 10")
    wait([second], 2)
    if not CONTROL:
        cluster.must("merge", "revert", "other")
        cluster.must("branch", "wait", "b")
    try:
        rows(first, "COMMIT")
        right = 11
    except psycopg2.errors.SerializationFailure:
        right = 10
    second.result(30)
    expect(cluster.sql("b", "SELECT id, n FROM t"), [(1, right)], "the branch's rows")


run(main)
