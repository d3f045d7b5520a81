"""A branch and a merge hold no write for 300 ms if the table is larger than the machine's memory.

Trigger: one shard of three replicas holds 0.7 GB, which builds read and write past the page cache. Production's files
are dropped from that cache ten times a second, so each of RATE (200) updates a second reads the disk. Each production
node has a slow disk of its own, unless REAL_DISK=1. The table is branched, rewritten and merged. It needs 12 GB of disk.
Right: no write takes over 300 ms. With `control` the load stays for as long, without the branch and the merge.

Status: open, unchecked
"""

import contextlib
import glob
import os
import threading
import time

from disks import SLOW, Disks
from lib import Cluster, run
from timing import Charges, pin


def keep_uncached(pattern):
    while True:
        for path in glob.glob(pattern, recursive=True):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(0.1)


def main():
    pin(8)
    disks = None if os.environ.get("REAL_DISK") else Disks(SLOW)
    cluster = Cluster(shards=1, replicas=3, memory="1GB", retention="256MB")
    charges = Charges(cluster, 1_000_000, hashes_in_a_row=20)
    charges.start(int(os.environ.get("RATE", 200)))
    time.sleep(30)
    threading.Thread(target=keep_uncached, args=(f"{cluster.dir}/data/production-*/**/*.sst",), daemon=True).start()
    for n in (1, 2, 3) if disks else ():
        disks.spoil(f"production-{n}")
    charges.cycle()
    charges.require(300)


run(main)
