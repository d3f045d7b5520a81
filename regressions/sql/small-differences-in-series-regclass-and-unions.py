"""Promise: a statement gives PostgreSQL's result and SQLSTATE, or 0A000.

Trigger: each statement below. The control runs forms that are right.

Status: fixed
"""

import psycopg2
from lib import CONTROL, Cluster, Postgres, expect, rows, run

WRONG = [
    "SELECT count(*) FROM generate_series('2024-01-01'::timestamp, '2024-01-03', '1 day')",
    "SELECT count(*) FROM pg_attribute WHERE attrelid = to_regclass('t') AND attnum > 0",
    "SELECT EXISTS (SELECT 1 / (id - 1) FROM t)",
    "SELECT c.relname FROM pg_class c WHERE relname = 't' GROUP BY c.oid",
    "INSERT INTO t SELECT 2, '1.5' UNION SELECT 3, '2'",
]
RIGHT = ["SELECT count(*) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0"]


def answer(connection, statement):
    try:
        return rows(connection, statement)
    except psycopg2.Error as error:
        return error.pgcode


def main():
    ours, theirs = Cluster(shards=1, memory="512MB").connect(), Postgres().connect()
    for connection in ours, theirs:
        rows(connection, "CREATE TABLE t (id int PRIMARY KEY, n numeric)", "INSERT INTO t VALUES (1, 1)")
    answers = [(s, answer(ours, s), answer(theirs, s)) for s in (RIGHT if CONTROL else WRONG)]
    expect([each for each in answers if each[1] not in (each[2], "0A000")], [], "statement, ours and PostgreSQL's")


run(main)
