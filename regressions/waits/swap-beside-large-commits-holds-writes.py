"""A merge and its revert hold no production write for over 300 ms, also beside large commits on full cores.

Trigger: both clusters share two cores. A client updates 100,000 rows again and again while another table is merged.
Right: no small update takes over 300 ms. The mirror and the compactions leave no core idle for the swap.
With `control` nothing is merged.

Status: open
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Bug, CONTROL, Cluster, rows, run


def time_writes_beside(cluster, work, limit_ms=300):
    """Updates a row of its own for as long as `work` runs, and raises Bug if that once takes too long."""
    connection = cluster.connect()
    rows(connection, "CREATE TABLE probe (id int PRIMARY KEY, n int)", "INSERT INTO probe VALUES (1, 0)")
    update = "UPDATE probe SET n = n + 1 WHERE id = 1"
    rows(connection, *[update] * 500)
    slowest = 0
    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(work)
        while not working.done():
            start = time.monotonic()
            rows(connection, update)
            slowest = max(slowest, 1000 * (time.monotonic() - start))
            time.sleep(0.005)
    working.result()
    print(f"the slowest write took {slowest:.0f} ms")
    if slowest > limit_ms:
        raise Bug(f"a write took over {limit_ms} ms")


def update_for_ever(cluster, stop):
    connection = cluster.connect()
    while not stop.is_set():
        rows(connection, "UPDATE bulk SET v = v + 1")


def main():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    cluster = Cluster(shards=2)
    cluster.sql(
        "production",
        "CREATE TABLE bulk (id int PRIMARY KEY, v int)",
        "CREATE INDEX ON bulk (v)",
        "INSERT INTO bulk SELECT i, 0 FROM generate_series(1, 100000) i",
        "CREATE TABLE merged (id int PRIMARY KEY, v int)",
        "INSERT INTO merged SELECT i, i FROM generate_series(1, 20000) i",
    )
    cluster.branch("b", "ALTER TABLE merged ALTER v TYPE bigint USING v * 10")

    def merge_and_revert():
        cluster.merge("b")
        cluster.must("merge", "revert", "b")

    stop = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        bulk = pool.submit(update_for_ever, cluster, stop)
        try:
            time_writes_beside(cluster, (lambda: time.sleep(10)) if CONTROL else merge_and_revert)
        finally:
            stop.set()
    bulk.result()


run(main)
