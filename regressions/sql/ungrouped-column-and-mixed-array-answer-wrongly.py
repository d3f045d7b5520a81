"""A supported statement gives PostgreSQL's result and SQLSTATE, and anything else gives 0A000.

Trigger: a subquery reads a column that its outer query did not group by. And an array that is written out mixes a
literal with a typed value.
Right: PostgreSQL's answer, or 0A000. Here the column reads as NULL, and the literal takes the compared column's type.
The control groups by the column, and casts the literal.

Status: fixed
"""

import psycopg2
from lib import CONTROL, Bug, Cluster, Postgres, rows, run

TABLE = [
    "CREATE TABLE t (id int PRIMARY KEY, at timestamp)",
    "INSERT INTO t VALUES (1, '2024-03-10'), (2, '2024-03-10 00:30')",
]
STATEMENTS = [
    "SELECT g % 2, (SELECT count(*) FROM t WHERE id > g % 2) FROM generate_series(0, 1) g GROUP BY "
    + ("g" if CONTROL else "1")
    + " ORDER BY 1",
    "SELECT id FROM t WHERE at = ANY(ARRAY['2024-03-10 00:30'%s, date '2024-03-19'])" % ("::date" if CONTROL else ""),
]


def answer(db, statement):
    try:
        return rows(db, statement)
    except psycopg2.Error as error:
        return error.pgcode


def main():
    reference, db = Postgres().connect(), Cluster().connect()
    rows(reference, *TABLE)
    rows(db, *TABLE)
    answers = [(statement, answer(db, statement), answer(reference, statement)) for statement in STATEMENTS]
    wrong = [
        f"{statement}: got {got}, right is {right}" for statement, got, right in answers if got not in (right, "0A000")
    ]
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
