"""Promise: a stored row may take 8 MB, and up to a limit a statement works. No node dies.

On nodes of 768MB, with no fault. The argument chooses the trigger:
- (none): four reads at once. `WHERE doc @> '[{"x":100}]'` over one jsonb row of 7 MB, an array of 380,000 small objects.
- indexes: one INSERT of a row of 7 MB into a table with eight indexes that include its text.
- generated: an INSERT of 600 small rows into a table whose generated column makes 1 MB of each.
Right: the statement works or gets an error of class 53 or 54, and no node exits. The control's values are a hundredth as large.
REPLICAS=3 shows that the gateway's retry takes the statement to the next leader.

Status: fixed
"""

import os
import sys
import threading

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    replicas = int(os.environ.get("REPLICAS", "1"))
    cluster = Cluster(shards=1, replicas=replicas)
    db, part = cluster.connect(), 100 if CONTROL else 1
    if "indexes" in sys.argv:
        rows(
            db,
            "CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int, body text)",
            *[f"CREATE INDEX ON t ({parts})" for x in ("id", "a", "b", "c") for parts in (f"{x}, body", f"body, {x}")],
        )
        statement = f"INSERT INTO t VALUES (1, 1, 1, 1, repeat('x', {7_000_000 // part}))"
    elif "generated" in sys.argv:
        rows(db, "CREATE TABLE t (id int PRIMARY KEY, n int, pad text GENERATED ALWAYS AS (repeat('x', n)) STORED)")
        statement = f"INSERT INTO t (id, n) SELECT g, {1_000_000 // part} FROM generate_series(1, 600) g"
    else:
        points = ",".join('{"x":%d,"y":%d}' % (i % 97, i % 89) for i in range(380_000 // part))
        rows(db, "CREATE TABLE t (id int PRIMARY KEY, doc jsonb)", f"INSERT INTO t VALUES (1, '[{points}]')")
        statement = """SELECT id FROM t WHERE doc @> '[{"x":100}]'"""
    codes = []

    def attempt(connection):
        try:
            rows(connection, statement)
        except psycopg2.Error as error:
            codes.append(error.pgcode or "a lost connection")

    clients = [
        threading.Thread(target=attempt, args=(cluster.connect(),))
        for _ in range(4 if statement.startswith("SELECT") else 1)
    ]
    [client.start() for client in clients]
    [client.join() for client in clients]
    dead = [f"production-{i + 1}" for i in range(replicas) if not cluster.pids(f"production-{i + 1}")]
    if dead or any(code[:2] not in ("53", "54") for code in codes):
        raise Bug(f"the statement gave {codes}, and these nodes exited: {dead}")


run(main)
