"""A branch's bulk load is not priced, so its commit holds the shard for hundreds of costly rows at once.

Promise: each branch pays for itself.
Trigger: one INSERT on a branch, of 20,000 cheap rows and then 600 whose index takes over 10 ms a row.
Right: no write of another branch takes 3 s, and the costly branch is dropped at once. The control's rows are all cheap.

Status: fixed
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (0, 0)")
    cluster.branch("other")
    cluster.branch("costly", "CREATE INDEX ON t (md5(repeat('abcdef', n)))")
    other = cluster.connect("other")
    times = f"CASE WHEN g > 20000 THEN {1 if CONTROL else 1_000_000} ELSE 1 END"
    ThreadPoolExecutor().submit(
        cluster.sql, "costly", f"INSERT INTO t SELECT g, {times} FROM generate_series(1, 20600) g"
    )
    end = time.time() + 60
    while (began := time.time()) < end:
        rows(other, "UPDATE t SET n = n + 1")
        expect(time.time() - began < 3, True, f"a write of {time.time() - began:.1f} s is quick")
        time.sleep(0.05)
    cluster.must("branch", "drop", "costly", timeout=10)


run(main)
