"""A backup that catches up on a slow S3 store runs production's node out of memory.

100 MB of rows of 1 KB are written while the store is down. It returns, and takes 2 MB/s for each upload.
All shards of the node then send at once. Each holds several copies of its file meanwhile, and nothing bounds their
sum.
In the control the store is never down or slow.

Status: fixed
"""
import threading
import time

from lib import CONTROL, Bug, Cluster, rows, run
from s3 import Store

slow, down = threading.Event(), threading.Event()


def dies(cluster, seconds):
    end = time.time() + seconds
    while time.time() < end and cluster.pids("production-1"):
        time.sleep(0.5)
    return not cluster.pids("production-1")


class Troubled(Store):
    def answer(self, method, path, body):
        answer = super().answer(method, path, body)
        return (503, b"") if down.is_set() else answer

    def put(self, key, body):
        time.sleep(len(body) / 2e6 if slow.is_set() else 0)
        return super().put(key, body if len(body) < 1e6 else b"")  # Nothing here reads the large ones back.


def main():
    store = Troubled()
    cluster = Cluster(shards=32)
    db = cluster.connect()
    rows(db, "CREATE TABLE notes (id int PRIMARY KEY, n int, body text)")
    cluster.must("backup", "start", "--to", store.location)
    if not CONTROL:
        down.set(), slow.set()
    for n in range(0, 100000, 1000):
        rows(db, f"INSERT INTO notes SELECT g, 0, repeat('x', 1000) FROM generate_series({n + 1}, {n + 1000}) g")
    time.sleep(3)
    assert cluster.pids("production-1"), "the load alone ended the node"
    down.clear()
    if dies(cluster, 30):
        with open(f"{cluster.dir}/logs/production-1.log") as log:
            reason = [line.strip() for line in log if "OutOfMemory" in line][:1]
        raise Bug(f"production's node died with no client at work: {reason}")


run(main)
