"""An index that reaches a slow store just after the catalog's leader has died leaves the backup damaged.

It is the first index of a new base. The next leader does not know that base, and deletes its pieces but not the index.
`backup verify` then exits 4, though the store has lost nothing. In the control the put is not slow.

Status: fixed
"""
import threading
import time

from lib import CONTROL, Bug, Cluster, run, until
from s3 import Store


armed, held, release = threading.Event(), threading.Event(), threading.Event()


class Holding(Store):
    def generations(self):
        return {key.split("/")[2] for key in list(self.objects) if "/moments/" in key}

    def put(self, key, body):
        if armed.is_set() and "/moments/" in key and key.split("/")[2] not in self.generations():
            armed.clear(), held.set()
            release.wait(0 if CONTROL else 90)
        return super().put(key, body)


def main():
    store = Holding()
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.must("backup", "start", "--to", store.location, "--keep", "40s")
    cluster.sql("production", "INSERT INTO t VALUES (1)")
    armed.set()
    assert held.wait(90), "no second base"
    cluster.kill("catalog-1")
    pointer = store.objects["billing/latest"]
    cluster.start("catalog-1")
    until(lambda: store.objects["billing/latest"] != pointer, 60, "the backup did not go on")
    release.set()
    until(lambda: len(store.generations()) >= 3, 90, "no third base")
    cluster.must("backup", "start", "--to", store.location, "--keep", "7d")
    time.sleep(6)
    code, answer = cluster.cli("backup", "verify")
    cluster.kill("catalog-1")
    cluster.start("catalog-1")
    time.sleep(12)
    status = cluster.must("backup", "status")
    if code or "problem" in status:
        raise Bug(f"verify exited {code} with {answer}; the next leader's status has {status.get('problem')!r}")


run(main)
