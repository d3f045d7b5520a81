"""Production gains tables after many branches were made. Its next large commit kills the branch node for good.

Promise: up to a limit things work, and no node dies. An acknowledged write on a branch is as safe as one in production.
Trigger: 200 branches of one table, on 4 shards and 768MB. Production then creates 600 tables, or as many as it may,
and inserts 60,000 rows in one statement. No fault.
Right: the branches go on. With `control` the tables come first, and branches are made until one is refused.

Status: fixed
"""

import subprocess

import psycopg2

from lib import CONTROL, Bug, Cluster, expect, run, until

NODE = "branch-1"


def main():
    cluster = Cluster(shards=4)

    def add_tables():
        columns = ", ".join(f"column_{j} text" for j in range(19))
        table = "CREATE TABLE t{0} (id bigint PRIMARY KEY, {1}); CREATE INDEX ON t{0} (column_0)"
        for first in range(0, 600, 10):
            try:
                cluster.sql("production", ";".join(table.format(i, columns) for i in range(first, first + 10)))
            except psycopg2.errors.ProgramLimitExceeded as refusal:
                return print(f"after {first} tables: {refusal}")

    def deaths():
        return open(f"{cluster.dir}/logs/{NODE}.log").read().count("OutOfMemoryError")

    def is_fed():
        try:
            return cluster.cli("branch", "wait", "b0", timeout=10)[0] == 0
        except subprocess.TimeoutExpired:
            return False

    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v text)")
    if CONTROL:
        add_tables()
    branches = 0
    while branches < 200 and cluster.admits_branch(f"b{branches}"):
        branches += 1
    cluster.sql("b0", "INSERT INTO t VALUES (0, 'own')")
    if not CONTROL:
        add_tables()
    cluster.sql("production", "INSERT INTO t SELECT i, repeat('x', 400) FROM generate_series(1, 60000) i")
    until(lambda: deaths() or is_fed(), 180, "the branch is not fed")
    if deaths():
        cluster.kill(NODE)
        try:
            cluster.cli("start-node", NODE, timeout=45)
        except subprocess.TimeoutExpired:
            pass
        until(lambda: deaths() > 1 or is_fed(), 120, "the branch is not fed after a start")
        raise Bug(f"with {branches} branches {NODE} ran out of heap {deaths()} times in two starts")
    expect(cluster.sql("b0", "SELECT count(*) FROM t"), [(60001,)], "the branch's rows")


run(main)
