"""A clean restart of a production replica holds no write for 100 ms.

Trigger: both clusters, with four shards of three replicas, share eight cores. Under about 700 writes a second, each
production node is restarted in turn, while small merges go on.
Right: no write takes over 100 ms. With `control` there are only the merges.

Status: open, unchecked
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, run
from timing import Probes, pin


def merge_for_ever(cluster, stop):
    for factor in itertools.count(2):
        cluster.branch(f"b{factor}", f"ALTER TABLE merged ALTER v TYPE bigint USING v + {factor}")
        cluster.merge(f"b{factor}")
        cluster.must("branch", "drop", f"b{factor}")
        if stop.is_set():
            return


def main():
    pin(8)
    cluster = Cluster(shards=4, replicas=3, memory="1GB")
    cluster.sql(
        "production",
        "CREATE TABLE merged (id int PRIMARY KEY, v int)",
        "INSERT INTO merged SELECT i, i FROM generate_series(1, 100000) i",
    )
    stop = threading.Event()

    def restart(node):
        if not CONTROL:
            cluster.must("restart", node)
        time.sleep(12)

    with Probes(cluster, clients=16, pause=0.02) as probes, ThreadPoolExecutor(1) as pool:
        cluster.branch("kept")
        time.sleep(20)
        merging = pool.submit(merge_for_ever, cluster, stop)
        probes.slowest_beside("the first merges", lambda: time.sleep(15))
        slowest = [probes.slowest_beside(f"production-{n}", lambda: restart(f"production-{n}")) for n in (1, 2, 3)]
        stop.set()
    merging.result()
    probes.require(100, *slowest)


run(main)
