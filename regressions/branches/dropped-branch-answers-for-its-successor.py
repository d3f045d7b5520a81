"""After the branch cluster is put back, a dropped branch answers under its successor's name, and that connection stays on it.

Trigger: branch x is dropped and made again after a copy of the branch node's folder. That is put back while the catalog is down.
Right: once the catalog lists the old branch under another name, a connection to x no longer reads or writes it.
The control connects only then.

Status: fixed
"""
import shutil
import signal
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, rows, run, until

NODE = "branch-1"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (v text PRIMARY KEY)")
    cluster.branch("x", "INSERT INTO t VALUES ('of the dropped x')")
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(cluster.data(NODE), f"{cluster.dir}/copy")
    cluster.start(NODE)
    cluster.must("branch", "drop", "x")
    cluster.branch("x", "INSERT INTO t VALUES ('of the new x')")
    cluster.kill("catalog-1", signal.SIGTERM)
    cluster.kill(NODE, signal.SIGTERM)
    shutil.rmtree(cluster.data(NODE))
    shutil.copytree(f"{cluster.dir}/copy", cluster.data(NODE))
    cluster.start(NODE)
    time.sleep(8)  # The gateway starts afresh.
    try:
        early = None if CONTROL else cluster.connect("x")
        cluster.start("catalog-1")
        until(lambda: "forgotten-" in str(cluster.cli("branch", "list")), 60, "the old branch is not listed")
        time.sleep(8)
        shown = rows(
            early or cluster.connect("x"), "INSERT INTO t VALUES ('meant for x')", "SELECT v FROM t ORDER BY v"
        )
    except psycopg2.Error as error:
        return print("refused:", error)
    raise Bug(
        f"8 s after the catalog has renamed the dropped branch, a connection to x takes a write and shows {shown}"
    )


run(main)
