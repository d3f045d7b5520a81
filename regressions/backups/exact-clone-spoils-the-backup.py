"""A clone that nothing tells from its original runs while that is down, and writes into its backup.

The clone is the same folders, so it has the same places. First its store takes only its turns and log files, and later all.
Right: once the original is back, the times that it offers restore to its own rows, and each of the clone's runs is a gap
in the audit log. In the control no clone runs.

Status: fixed
"""
import os
import shutil
import time

from lib import CONTROL, PORT, Cluster, expect, run, until
from s3 import Store

REPLICAS = int(os.environ.get("REPLICAS", "1"))


class Choosy(Store):
    takes_indexes = True

    def put(self, key, body):
        if self.takes_indexes or "/log/" in key or "/turns/" in key:
            return super().put(key, body)
        return 403, b"<Error><Code>AccessDenied</Code></Error>"


def main():
    store, cluster = Choosy(), Cluster(shards=1, replicas=REPLICAS, memory="512MB")
    data, saved = f"{cluster.dir}/data", f"{cluster.dir}/original"

    def write(text, times):
        for _ in range(times):
            cluster.sql("production", f"INSERT INTO t (v) VALUES ('{text}')")

    def await_saved():
        for _ in range(3):
            before = cluster.must("backup", "status").get("latest")
            until(lambda: cluster.must("backup", "status").get("latest") not in (None, before), 90, "no later time")

    def run_clone(takes_indexes):
        await_saved()
        cluster.must("down")
        if not CONTROL:
            shutil.copytree(data, saved)
            store.takes_indexes = takes_indexes
            cluster.must("up")
            write("clone", 1)
            time.sleep(15)
            cluster.kill()
            store.takes_indexes = True
            shutil.rmtree(data)
            os.rename(saved, data)
        cluster.must("up")
        write("original", 10)
        until(lambda: "problem" not in cluster.must("backup", "status"), 90, "the backup does not recover")
        time.sleep(8)
        await_saved()
        return cluster.must("backup", "status")["latest"]

    def require_own(time_, count):
        new = Cluster(shards=1, memory="512MB", port=PORT + 45)
        code, answer = new.cli("restore", "--from", store.location, "--at", time_)
        got = answer if code else new.sql("production", "SELECT v, count(*) FROM t GROUP BY v")
        new.kill()
        expect(got, [("original", count)], f"the rows at {time_}")

    cluster.sql("production", "CREATE TABLE t (id serial PRIMARY KEY, v text)")
    cluster.must("backup", "start", "--to", store.location)
    first = run_clone(takes_indexes=False)
    second = run_clone(takes_indexes=True)
    gaps = [entry for entry in cluster.must("audit")["entries"] if entry["action"] == "backup.gap"]
    earliest = cluster.must("backup", "status")["earliest"]
    cluster.kill()
    require_own(first, 10)
    require_own(second, 20)
    expect((len(gaps), earliest > first), (0, False) if CONTROL else (2, True), "the gaps, and whether earliest moved")


run(main)
