"""A branch's commit under a costly index holds its shard for all its rows at once, and so stops every other branch.

Promise: each branch pays for itself.
Trigger: one INSERT of 600 rows on a branch whose index takes over 10 ms a row.
Right: no write of another branch takes 3 s, and the costly branch is dropped at once. The control's index is cheap.

Status: fixed, checked
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, name text)", "INSERT INTO t VALUES (0, '')")
    cluster.branch("other")
    cluster.branch("costly", f"CREATE INDEX ON t (md5(repeat(name, {1 if CONTROL else 1_000_000})))")
    other = cluster.connect("other")
    rows(other, "UPDATE t SET name = 'x'")
    insert = "INSERT INTO t SELECT g, 'abcdef' FROM generate_series(1, 600) g"
    ThreadPoolExecutor().submit(cluster.sql, "costly", insert)
    end = time.time() + 20
    while (began := time.time()) < end:
        rows(other, "UPDATE t SET name = 'x'")
        expect(time.time() - began < 3, True, f"a write of {time.time() - began:.1f} s is quick")
        time.sleep(0.05)
    cluster.must("branch", "drop", "costly", timeout=10)


run(main)
