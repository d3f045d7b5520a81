"""Promise: a node's memory does not grow with the data. No node dies. A stored row may take 8 MB.

Trigger: one client, one statement at a time, inserts one row of 2 MB into each of 250 tables. Nodes have 768MB, and there is no fault.
With the argument `ddl` there is one row of 5 MB in one table, and it is updated after each of 100 unrelated DDL statements.
Right: all statements succeed, and the node stays up. The control puts the same rows into one table, or leaves out the DDL.

Status: fixed
"""

import sys

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    cluster = Cluster(shards=2)
    db = cluster.connect()
    if "ddl" in sys.argv:
        rows(
            db,
            "CREATE TABLE t (id int PRIMARY KEY, n int, body text)",
            "INSERT INTO t VALUES (1, 0, repeat('x', 5000000))",
        )
        steps = [
            ([] if CONTROL else [f"CREATE TABLE other{i} (id int PRIMARY KEY)"]) + ["UPDATE t SET n = n + 1"]
            for i in range(100)
        ]
    else:
        rows(db, ";".join(f"CREATE TABLE t{i} (id int PRIMARY KEY, body text)" for i in range(250)))
        steps = [[f"INSERT INTO t{0 if CONTROL else i} VALUES ({i}, repeat('x', 2000000))"] for i in range(250)]
    for done, statements in enumerate(steps):
        try:
            rows(db, *statements)
        except psycopg2.Error as error:
            if cluster.pids("production-1"):
                raise
            raise Bug(f"production-1 exited after {done} writes, and the next one gave {error.pgcode}")


run(main)
