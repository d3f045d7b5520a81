"""With as many idle branches as are admitted, a branch node never starts again after a clean stop.

Promise: up to a limit things work, and no node dies. branches.md: there may be 500 branches if their tables fit, and past
that `branch create` is refused.
Trigger: 100 empty tables of 20 columns and an index; 4 shards on 768MB. Branches are made until one is refused, and
never used. The branch node is stopped cleanly and started.
Right: it starts. The control has 15 branches.

Status: fixed
"""

import signal
import subprocess

from lib import CONTROL, Bug, Cluster, expect, run

NODE = "branch-1"


def main():
    cluster = Cluster(shards=4)

    columns = ", ".join(f"column_{j} text" for j in range(19))
    table = "CREATE TABLE t{0} (id bigint PRIMARY KEY, {1}); CREATE INDEX ON t{0} (column_0)"
    cluster.sql("production", ";".join(table.format(i, columns) for i in range(100)))
    branches = 0
    while branches < (15 if CONTROL else 500) and cluster.admits_branch(f"b{branches}"):
        branches += 1

    def starts():
        try:
            return cluster.cli("start-node", NODE, timeout=45)[0] == 0
        except subprocess.TimeoutExpired:
            return False

    cluster.kill(NODE, signal.SIGTERM)
    if not (starts() or starts()):
        times = open(f"{cluster.dir}/logs/{NODE}.log").read().count("OutOfMemoryError")
        raise Bug(f"with {branches} idle branches {NODE} does not start again; it ran out of heap {times} times")
    expect(cluster.sql("b0", "SELECT count(*) FROM t7"), [(0,)], "a branch's table")


run(main)
