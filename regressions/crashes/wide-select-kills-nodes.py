"""Promise: a node stays within its memory, too much work gives an error of class 53 or 54, and no node dies.

Trigger: one SELECT of one row of a table, whose 30 result columns have 15 MB each. There are three replicas and no fault.
Right: 54000 or 53200 (or the row), and all nodes stay up.
The control leaves FROM out, so that the gateway computes the row. It gives 54000.

Status: fixed
"""

import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    cluster = Cluster(shards=2, replicas=3)
    db = cluster.connect()
    rows(db, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 20)")
    error = None
    try:
        rows(db, "SELECT " + ", ".join(["repeat('x', 15000000)"] * 30) + ("" if CONTROL else " FROM t WHERE id = 1"))
    except psycopg2.Error as failure:
        error = failure.pgcode or "a lost connection"
    time.sleep(2)
    dead = [
        node
        for node in ("production-1", "production-2", "production-3", "production-gateway-1")
        if not cluster.pids(node)
    ]
    if dead or (error and error[:2] not in ("53", "54")):
        raise Bug(f"the SELECT gave {error}, and these nodes are dead: {dead}")


run(main)
