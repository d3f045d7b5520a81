"""A branch cluster that is put back to before a `branch lock` takes writes until the catalog's next look.

A client writes as soon as the node is back. The look may come first, so there are three tries.
Right: every write fails with 25006. In the control the node only restarts.

Status: fixed
"""
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg2
from lib import CONTROL, Cluster, expect, run, until


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v int)")
    cluster.branch("b", "INSERT INTO t VALUES (1, 0)")
    folder = cluster.data("branch-1")

    def write():
        try:
            cluster.sql("b", "UPDATE t SET v = v + 1 WHERE id = 1")
        except psycopg2.errors.ReadOnlySqlTransaction:
            return "refused"
        except psycopg2.Error:
            return None
        return "taken"

    cluster.kill("branch-1", signal.SIGTERM)
    shutil.copytree(folder, f"{folder}.old", symlinks=True)
    cluster.start("branch-1")
    cluster.all_up()
    cluster.must("branch", "lock", "b")
    for _ in range(3):
        cluster.kill("branch-1", signal.SIGTERM)
        if not CONTROL:
            shutil.rmtree(folder)
            shutil.copytree(f"{folder}.old", folder, symlinks=True)
        with ThreadPoolExecutor() as pool:
            first = pool.submit(until, write, 120, "the branch does not answer")
            cluster.start("branch-1")
            expect(first.result(), "refused", "the first write to the locked branch")


run(main)
