"""A schema within its limit, made of a few long defaults, ends a branch node of 512MB.

Promise: up to a limit a statement works, past it it is refused, and no node dies (docs/limits.md).
Trigger: with one branch, tables with a default of 900 KB are created on production until 54000 refuses the next.
Right: every node stays up, and the branch answers. The control's defaults are short. MEMORY sets the nodes' size.

Status: fixed
"""

import os
import subprocess
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(memory=os.environ.get("MEMORY", "512MB"))
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.branch("b")
    text = "x" * (9 if CONTROL else 900_000)
    made = 0
    try:
        while made < 30 and cluster.pids("branch-1"):
            cluster.sql("production", f"CREATE TABLE u{made} (id int PRIMARY KEY, v text DEFAULT '{made}{text}')")
            made += 1
    except psycopg2.errors.ProgramLimitExceeded:
        pass
    time.sleep(10)
    if cluster.pids("branch-1"):
        cluster.must("branch", "wait", "b")
        return
    starts = []
    for _ in range(2):
        try:
            cluster.cli("start-node", "branch-1", timeout=30)
        except subprocess.TimeoutExpired:
            pass
        time.sleep(20)
        starts.append("runs" if cluster.pids("branch-1") else "exits")
    raise Bug(f"branch-1 exited after {made} tables; started again, it {starts}")


run(main)
