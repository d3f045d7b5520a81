"""A merge and its revert hold no production write for over 300 ms, also beside large commits on full cores.

Trigger: both clusters share two cores. A client updates 100,000 rows again and again while another table is merged.
Right: no small update takes over 300 ms. The mirror and the compactions leave no core idle for the swap.
With `control` nothing is merged.

Status: open
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, rows, run
from timing import Probes, pin


def update_for_ever(cluster, stop):
    connection = cluster.connect()
    while not stop.is_set():
        rows(connection, "UPDATE bulk SET v = v + 1")


def main():
    pin(2)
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
            with Probes(cluster) as probes:
                slowest = probes.slowest_beside("the merge", (lambda: time.sleep(10)) if CONTROL else merge_and_revert)
        finally:
            stop.set()
    bulk.result()
    probes.require(300, slowest)


run(main)
