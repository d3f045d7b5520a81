"""Promise: PostgreSQL's results and result types, also for arrays.

Trigger: in coalesce or CASE, a bare array literal stands beside a column such as numeric(5,2)[] or varchar(2)[].
Right: the literal keeps its value. The control casts it to the array type without a precision.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE plans (id int PRIMARY KEY, rates numeric(5,2)[], codes varchar(2)[])",
    "CREATE TABLE quotes (id int PRIMARY KEY, rates numeric[])",
    "INSERT INTO plans VALUES (1, NULL, NULL)",
]
CASES = [
    "SELECT coalesce(rates, '{0.125}')::text FROM plans",
    "INSERT INTO quotes SELECT id, CASE WHEN id > 1 THEN rates ELSE '{0.125}' END FROM plans;; SELECT rates::text "
    "FROM quotes",
    "SELECT coalesce(codes, '{unknown}')::text FROM plans",
]
CONTROLS = [
    "SELECT coalesce(rates, '{0.125}'::numeric[])::text FROM plans",
    "INSERT INTO quotes SELECT id, CASE WHEN id > 1 THEN rates ELSE '{0.125}'::numeric[] END FROM plans;; SELECT "
    "rates::text FROM quotes",
    "SELECT coalesce(codes, '{unknown}'::varchar[])::text FROM plans",
]


def answer(connect, case):
    connection = connect()
    try:
        return [tuple(map(str, row)) for row in rows(connection, *case.split(";;"))]
    except psycopg2.Error as error:
        return error.pgcode or "a closed connection"
    finally:
        connection.close()


def main():
    ours, theirs = Cluster(), Postgres()
    rows(ours.connect(), *SETUP), rows(theirs.connect(), *SETUP)
    cases, wrong = CONTROLS if CONTROL else CASES, 0
    for case in cases:
        got, right = answer(ours.connect, case), answer(theirs.connect, case)
        assert isinstance(right, list), (case, right)
        if got != right:
            wrong += 1
            print(f"{case}\n    got {got}, right is {right}")
    if wrong:
        raise Bug(f"{wrong} of {len(cases)} statements differ from PostgreSQL")


run(main)
