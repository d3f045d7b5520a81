"""After an upgrade from 0.3.0, the copies that a node has tried stay on its heap.

Right: each node soon holds one store for each replica. The control starts with this release, and so has no trial.

Status: fixed
"""
import os
import re
import subprocess
from pathlib import Path

from lib import CONTROL, HOME, Bug, Cluster, expect, released, run, until


def stores(cluster, node):
    (pid,) = cluster.pids(node)
    jcmd = Path(os.readlink(f"/proc/{pid}/exe")).with_name("jcmd")
    classes = subprocess.run([jcmd, str(pid), "GC.class_histogram"], capture_output=True, text=True).stdout
    return int(re.search(r"(\d+) +\d+ +io.anabranch.store.RocksStore\n", classes)[1])


def main():
    cluster = Cluster(shards=2, memory="512MB", home=HOME if CONTROL else released("0.3.0"))
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (0, 0)")
    cluster.branch("b", "UPDATE t SET v = 1")
    cluster.must("down")
    cluster.home = HOME
    cluster.must("up")
    expect(cluster.sql("b", "SELECT v FROM t"), [(1,)], "the branch's row")
    try:
        until(lambda: stores(cluster, "production-1") == stores(cluster, "branch-1") == 2, 60, "")
    except TimeoutError:
        raise Bug("the copies stay on the heap") from None


run(main)
