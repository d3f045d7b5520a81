"""Once a backup's store is full, nothing in it ever expires, not even with a shorter --keep. So the backup stays down.

The control's store has no quota.

Status: fixed
"""
import time

from lib import CONTROL, Bug, Cluster, run, until
from s3 import Store


class Limited(Store):
    quota = float("inf")

    def used(self):
        return sum(map(len, list(self.objects.values())))

    def put(self, key, body):
        fits = self.used() + len(body) - len(self.objects.get(key, b"")) <= self.quota
        return super().put(key, body) if fits else (507, b"")


def main():
    store = Limited()
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v text)")
    cluster.sql("production", "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 5000) g")
    cluster.must("backup", "start", "--to", store.location)
    cluster.must("backup", "stop")
    first_base = {key for key in list(store.objects) if "/bases/" in key}
    cluster.must("backup", "start", "--to", store.location)
    time.sleep(10)
    if not CONTROL:
        store.quota = store.used()
        until(lambda: "problem" in cluster.must("backup", "status"), 30, "the store did not fill")
    cluster.must("backup", "start", "--to", store.location, "--keep", "5s")
    try:
        until(lambda: not first_base & set(store.objects), 45, "no expiry")
    except TimeoutError:
        raise Bug(f"the second base is 55 s old, --keep is 5s, and the first stays: {cluster.must('backup', 'status')}")


run(main)
