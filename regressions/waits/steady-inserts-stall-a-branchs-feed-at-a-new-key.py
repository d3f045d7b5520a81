"""A live branch is kept fed, and `branch wait` returns.

Trigger: a branch has a key of its own, and 150 clients keep inserting rows on several shards at once. Another branch
merges a new key for that table.
Right: the branch is fed again within seconds. Instead it stands still for as long as the inserts go on.
With `control` each insert stays on one shard.

Status: fixed, checked
"""

import itertools
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Bug, Cluster, rows, run

KEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (account, %s)"
CLIENTS = 150


def main():
    cluster = Cluster(shards=3, replicas=3)
    cluster.sql(
        "production",
        "CREATE TABLE t (account int, id int, ref int NOT NULL, code int NOT NULL, PRIMARY KEY (account, id))",
        "INSERT INTO t SELECT g, 0, 0, 0 FROM generate_series(1, 8) g",
    )
    cluster.branch("b", KEY % "code", "DELETE FROM t")
    cluster.branch("other", KEY % "ref")
    numbers, stop = itertools.count(1), threading.Event()

    def insert(connection):
        while not stop.is_set():
            time.sleep(random.random() / 10)
            n = next(numbers)
            rows(connection, f"INSERT INTO t SELECT g, {n}, {n}, {n} FROM generate_series(1, {1 if CONTROL else 8}) g")

    with ThreadPoolExecutor(CLIENTS) as pool:
        try:
            writers = [pool.submit(insert, each) for each in [cluster.connect("b") for _ in range(CLIENTS)]]
            time.sleep(5)
            cluster.merge("other")
            cluster.sql("production", "INSERT INTO t SELECT g, -1, -1, -1 FROM generate_series(1, 8) g")
            began = time.time()
            cluster.must("branch", "wait", "b", timeout=20)
            print(f"fed after {time.time() - began:.1f} s")
        except subprocess.TimeoutExpired:
            lags = [shard["lag_ms"] for shard in cluster.must("branch", "status", "b")["shards"]]
            raise Bug(f"the branch is not fed 20 s after the merge; its lags are {lags} ms") from None
        finally:
            stop.set()
        for writer in writers:
            writer.result()


run(main)
