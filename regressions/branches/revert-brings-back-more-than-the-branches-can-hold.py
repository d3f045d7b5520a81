"""Tables that a merge has dropped take no room in the count of branches, but each branch's hold keeps them.

Promise: up to a limit things work, and no node dies.
Trigger: a merge drops 600 tables. Within its time to revert, up to 200 branches are made, on 4 shards and 768MB. The merge is
reverted, and production inserts 60,000 rows in one statement. No fault.
Right: the branches go on. With `control` the merge is finished first, and not reverted.

Status: fixed
"""

import subprocess

from lib import CONTROL, Bug, Cluster, expect, run, until

NODE = "branch-1"


def main():
    cluster = Cluster(shards=4)

    def deaths():
        return open(f"{cluster.dir}/logs/{NODE}.log").read().count("OutOfMemoryError")

    def is_fed():
        try:
            return cluster.cli("branch", "wait", "b0", timeout=10)[0] == 0
        except subprocess.TimeoutExpired:
            return False

    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v text)")
    columns = ", ".join(f"column_{j} text" for j in range(19))
    table = "CREATE TABLE t{0} (id bigint PRIMARY KEY, {1}); CREATE INDEX ON t{0} (column_0)"
    for first in range(0, 600, 50):
        cluster.sql("production", ";".join(table.format(i, columns) for i in range(first, first + 50)))
    cluster.branch("dropping", "DROP TABLE " + ", ".join(f"t{i}" for i in range(600)))
    cluster.merge("dropping")
    if CONTROL:
        cluster.must("merge", "finish", "dropping")
    branches = 0
    while branches < 200 and cluster.admits_branch(f"b{branches}"):
        branches += 1
    cluster.sql("b0", "INSERT INTO t VALUES (0, 'own')")
    print(f"{branches} branches")
    if not CONTROL:
        cluster.must("merge", "revert", "dropping")
    cluster.sql("production", "INSERT INTO t SELECT i, repeat('x', 400) FROM generate_series(1, 60000) i")
    until(lambda: deaths() or is_fed(), 180, "the branch is not fed")
    if deaths():
        raise Bug(f"with {branches} branches {NODE} ran out of heap")
    expect(cluster.sql("b0", "SELECT count(*) FROM t"), [(60001,)], "the branch's rows")


run(main)
