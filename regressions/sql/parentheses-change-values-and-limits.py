"""Promise: a supported statement gives PostgreSQL's result.

Trigger: parentheses around an INSERT's VALUES, or around a query with LIMIT that ORDER BY follows. PostgreSQL ignores both pairs.
Here the VALUES become a query, whose columns get a common type first: a date literal gets 42804, and a numeric beside a real is stored rounded.
And the LIMIT comes before the order, which gives other rows. Also `to_regclass` says that the views pg_tables and information_schema.columns do not exist.
Cause: the parser takes both as subqueries; `SystemFunctions`' to_regclass knows only `Oids.CATALOGS`.
The control has no parentheses, and asks for pg_class.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run

A, Z = ("", "") if CONTROL else "()"
STATEMENTS = [
    f"INSERT INTO t (id, n) {A}VALUES (1, 1.5::real), (2, 1234567.891){Z} RETURNING n::text",
    f"INSERT INTO t (id, d) {A}VALUES (3, '2024-01-01'){Z} RETURNING id",
    f"{A}SELECT g FROM generate_series(1, 5) g LIMIT 2{Z} ORDER BY g DESC" if A else "SELECT 1",
    f"SELECT to_regclass('{'pg_class' if CONTROL else 'pg_tables'}') IS NULL",
]


def play(connection):
    rows(connection, "CREATE TABLE t (id int PRIMARY KEY, n numeric, d date)")
    found = []
    for statement in STATEMENTS:
        try:
            found.append(rows(connection, statement))
        except psycopg2.Error as error:
            found.append(error.pgcode)
    return found


def main():
    expect(play(Cluster(shards=1, memory="512MB").connect()), play(Postgres().connect()), "the answers")


run(main)
