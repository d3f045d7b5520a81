"""A row that a branch has deleted stays so when that branch is merged just after another. No fault or failpoint.

Trigger: branch b has given two tables the key (account, code), and deleted 200,000 rows of one and one row of the other, t.
Another branch merges the same key for the first table, and b's own merge follows at once. After that swap production changes
the deleted row's `id`, an ordinary column by now.
Right: the row stays deleted on b.
With `control`, `branch wait b` comes between the merges.

Status: fixed
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, expect, rows, run

KEY = "ALTER TABLE {0} DROP CONSTRAINT {0}_pkey, ADD PRIMARY KEY (account, code)"
NEW_KEY = "SELECT 1 FROM information_schema.key_column_usage WHERE table_name = '%s' AND column_name = 'code'"


def main():
    cluster = Cluster(shards=1, memory="1GB")
    for table, size in ("large", 220000), ("t", 2):
        cluster.sql(
            "production",
            f"CREATE TABLE {table} (account int, id int, ref int NOT NULL, code int NOT NULL, PRIMARY KEY (account, id))",
            f"INSERT INTO {table} SELECT 1, g, g, g FROM generate_series(1, {size}) g",
        )
    cluster.branch(
        "b", KEY.format("t"), KEY.format("large"), "DELETE FROM t WHERE id = 1", "DELETE FROM large WHERE id <= 200000"
    )
    cluster.branch("first", KEY.format("large"))
    for name in "first", "b":
        cluster.must("merge", "request", name, "--without-rows")
        cluster.must("merge", "approve", name)
    cluster.must("branch", "wait", "b")
    expect(cluster.sql("b", "SELECT ref FROM t"), [(2,)], "the rows before the merges")
    application = cluster.connect()
    with ThreadPoolExecutor() as pool:
        merges = []
        for name, table in ("first", "large"), ("b", "t"):
            if CONTROL:
                cluster.must("branch", "wait", "b")
            merges.append(pool.submit(cluster.must, "merge", "apply", name))
            end = time.time() + 120
            while not rows(application, NEW_KEY % table):
                if time.time() > end:
                    raise TimeoutError(f"{name} did not swap")
                time.sleep(0.05)
        rows(application, "UPDATE t SET id = 100 WHERE ref = 1")
        for merge in merges:
            merge.result(180)
    cluster.must("branch", "wait", "b")
    print("branch verify exits", cluster.cli("branch", "verify", "b")[0])
    expect(cluster.sql("b", "SELECT ref FROM t ORDER BY ref"), [(2,)], "the rows after the delete of 1")


run(main)
