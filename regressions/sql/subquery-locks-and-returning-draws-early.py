"""A subquery locked though no row reached its condition, and RETURNING drew for a write that failed.

PostgreSQL does neither. In the control a row reaches the condition, and the write passes.

Status: fixed
"""
import contextlib

import psycopg2
from lib import CONTROL, Cluster, Postgres, expect, rows, run


def effects(server):
    first, second = server.connect(), server.connect()
    rows(
        first,
        "CREATE SEQUENCE s",
        "CREATE TABLE t (id int PRIMARY KEY, n bigint CHECK (n < 100))",
        "CREATE TABLE u (id int PRIMARY KEY, n bigint)",
        "INSERT INTO t VALUES (1, 1)",
    )
    if CONTROL:
        rows(first, "INSERT INTO u VALUES (1, 1)")
    rows(first, "BEGIN", "UPDATE u SET n = 2 WHERE n = (SELECT n FROM t WHERE id = 1 FOR UPDATE)")
    is_locked = not rows(second, "SELECT id FROM t FOR UPDATE SKIP LOCKED")
    rows(first, "ROLLBACK")
    with contextlib.suppress(psycopg2.errors.CheckViolation):
        rows(first, f"UPDATE t SET n = nextval('s') + {0 if CONTROL else 100} RETURNING nextval('s'), currval('s')")
    return {"locked": is_locked, "drawn": rows(first, "SELECT currval('s')")[0][0]}


run(lambda: expect(effects(Cluster(shards=1)), effects(Postgres()), "the effects"))
