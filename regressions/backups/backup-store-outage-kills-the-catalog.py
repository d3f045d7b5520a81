"""While a backup's store is away, the catalog's leader runs out of memory.

Each waiting moment, one a second and up to 3,600, holds its own copy of all counters of serial columns and sequences.
Many sequences only make it quick: the time to the crash is in inverse proportion to their number.

Status: fixed
"""
import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Bug, Cluster, rows, run

SEQUENCES = 20000


def main():
    top = tempfile.mkdtemp(prefix="anabranch-store-")
    try:
        check(f"{top}/billing")
    finally:
        shutil.rmtree(top, ignore_errors=True)


def check(location):
    cluster = Cluster(shards=1)
    db = cluster.connect()
    rows(db, ";".join(f"CREATE SEQUENCE s{n}" for n in range(SEQUENCES)))

    def draw(first):
        cluster.sql("production", "SELECT " + ", ".join(f"nextval('s{first + n}')" for n in range(100)))

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(draw, range(0, SEQUENCES, 100)))
    cluster.must("backup", "start", "--to", location)
    if not CONTROL:
        os.rename(location, location + ".away")
    began = time.time()
    while time.time() < began + 150:
        if not cluster.pids("catalog-1"):
            with open(f"{cluster.dir}/logs/catalog-1.log") as log:
                reason = [line.strip() for line in log if "OutOfMemory" in line][:1]
            raise Bug(f"the catalog died after {time.time() - began:.0f} s without the store: {reason}")
        time.sleep(1)


run(main)
