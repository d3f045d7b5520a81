"""With a store that takes 1.5 s for a put, a backup falls further behind with each round, under a light load.

Each waiting moment's counters are put one after another, and a moment is made each second.
In the control the same rows are written without a serial column.

Status: fixed
"""
import threading
import time
from datetime import datetime

from lib import CONTROL, Bug, Cluster, rows, run
from s3 import Store


slow = threading.Event()


class Slow(Store):
    def put(self, key, body):
        time.sleep(1.5 if slow.is_set() else 0)
        return super().put(key, body)


def main():
    store = Slow()
    cluster = Cluster(shards=1)
    db = cluster.connect()
    rows(
        db, ";".join(f"CREATE TABLE t{n} (id int PRIMARY KEY, n {'int' if CONTROL else 'serial'})" for n in range(250))
    )
    cluster.must("backup", "start", "--to", store.location)
    slow.set()
    began, delays = time.time(), []

    def write():
        for n in range(250):
            time.sleep(max(0, began + n / 2 - time.time()))
            rows(db, f"INSERT INTO t{n} VALUES (1)")

    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    while writer.is_alive():
        asked = time.time()
        latest = cluster.must("backup", "status")["latest"].replace("Z", "+00:00")
        delays.append(round(asked - datetime.fromisoformat(latest).timestamp()))
        time.sleep(4)
    print("seconds behind:", delays)
    if max(delays) > 45:
        raise Bug(f"at two inserts a second, the backup fell {max(delays)} s behind within 125 s")


run(main)
