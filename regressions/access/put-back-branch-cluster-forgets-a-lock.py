"""Promise: a branch that is shown as locked takes no writes.

Trigger: the branch cluster is put back to a copy from before `branch lock`. In the control it only restarts.
Right: within seconds writes fail with 25006 again.

Status: fixed
"""
import shutil
import signal
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.branch("b", "INSERT INTO t VALUES (1)")
    folder = cluster.data("branch-1")

    def restart(meanwhile):
        cluster.kill("branch-1", signal.SIGTERM)
        meanwhile()
        cluster.start("branch-1")
        cluster.all_up()

    def put_back():
        if not CONTROL:
            shutil.rmtree(folder)
            shutil.move(f"{folder}.old", folder)

    restart(lambda: shutil.copytree(folder, f"{folder}.old", symlinks=True))
    cluster.must("branch", "lock", "b")
    restart(put_back)
    time.sleep(15)
    try:
        cluster.sql("b", "INSERT INTO t VALUES (2)")
    except psycopg2.errors.ReadOnlySqlTransaction:
        cluster.must("branch", "unlock", "b")
        time.sleep(7)
        cluster.sql("b", "INSERT INTO t VALUES (2)")
        return
    raise Bug("the locked branch took a write")


run(main)
