"""Promise: PostgreSQL's result, or 0A000, which the docs give for `CASE value WHEN` on a random value.

Trigger: the value of `CASE value WHEN` is a nextval, or a subquery that picks a row at random.
Right: it is computed once, so one branch always matches; or 0A000. The control computes it in a WITH query first.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE SEQUENCE turn",
    "CREATE TABLE teams (id int PRIMARY KEY)",
    "CREATE TABLE tickets (id int PRIMARY KEY, team text)",
    "INSERT INTO teams VALUES (1), (2)",
]
CASES = [
    "INSERT INTO tickets SELECT n, CASE nextval('turn') % 3 WHEN 0 THEN 'a' WHEN 1 THEN 'b' WHEN 2 THEN 'c' END "
    "FROM generate_series(1, 6) n;; SELECT * FROM tickets ORDER BY id",
    "SELECT count(CASE (SELECT id FROM teams WHERE n > 0 ORDER BY random() LIMIT 1) WHEN 1 THEN 'a' WHEN 2 THEN 'b'"
    " END) FROM generate_series(1, 100) n",
]
CONTROLS = [
    "WITH d AS MATERIALIZED (SELECT n, nextval('turn') % 3 AS v FROM generate_series(1, 6) n) INSERT INTO tickets "
    "SELECT n, CASE v WHEN 0 THEN 'a' WHEN 1 THEN 'b' WHEN 2 THEN 'c' END FROM d;; SELECT * FROM tickets ORDER BY "
    "id",
    "WITH d AS MATERIALIZED (SELECT (SELECT id FROM teams WHERE n > 0 ORDER BY random() LIMIT 1) AS v FROM "
    "generate_series(1, 100) n) SELECT count(CASE v WHEN 1 THEN 'a' WHEN 2 THEN 'b' END) FROM d",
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
        if got != right and got != "0A000":
            wrong += 1
            print(f"{case}\n    got {got}, right is {right}")
    if wrong:
        raise Bug(f"{wrong} of {len(cases)} statements differ from PostgreSQL")


run(main)
