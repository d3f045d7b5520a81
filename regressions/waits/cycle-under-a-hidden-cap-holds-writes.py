"""A branch and a merge hold no write for 300 ms on nodes whose processors have a cap that they cannot see.

Trigger: one shard of three replicas takes 730 updates a second. Each production node believes in two cores, and is
stopped whenever it and its worker have used more than CAP (0.5). A million rows are then branched, rewritten and merged.
Right: no write takes over 300 ms. With `control` the cap and the load stay for as long, without the branch and the merge.

Status: open, unchecked
"""

import multiprocessing
import os
import time

from caps import cap
from lib import Cluster, run
from timing import Charges, pin


def main():
    pin(8)
    os.environ["ANABRANCH_JAVA_OPTIONS"] = "-XX:ActiveProcessorCount=2"
    cluster = Cluster(shards=1, replicas=3, memory="2GB")
    charges = Charges(cluster, 1_000_000)
    charges.start(730)
    time.sleep(40)
    cores = float(os.environ.get("CAP", 0.5))
    caps = [multiprocessing.Process(target=cap, args=(*cluster.pids(f"production-{n}"), cores)) for n in (1, 2, 3)]
    try:
        for process in caps:
            process.start()
        charges.cycle()
        charges.require(300)
    finally:
        for process in multiprocessing.active_children():
            process.kill()


run(main)
