"""Promise: a supported statement gives PostgreSQL's result, where a subquery runs only if its value is needed.

Trigger: a branch of CASE or coalesce that no row takes has a subquery with setval, an advisory lock or nextval.
Right: nothing of that happens. The control calls the functions without the subquery.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE jobs (id int PRIMARY KEY, stale boolean, ticket bigint)",
    "CREATE SEQUENCE numbers",
    "CREATE SEQUENCE tickets",
    "INSERT INTO jobs VALUES (1, false, 5)",
]
CASES = [
    "SELECT CASE WHEN stale THEN (SELECT setval('numbers', 1000)) END FROM jobs;; SELECT nextval('numbers') < 1000",
    "SELECT CASE WHEN stale THEN (SELECT pg_try_advisory_lock(7)) END FROM jobs WHERE id = 1;; SELECT "
    "pg_advisory_unlock(7)",
    "SELECT nextval('tickets');; UPDATE jobs SET ticket = coalesce(ticket, (SELECT nextval('tickets'))) WHERE id = "
    "1;; SELECT currval('tickets')",
]
CONTROLS = [
    "SELECT CASE WHEN stale THEN (setval('numbers', 1000)) END FROM jobs;; SELECT nextval('numbers') < 1000",
    "SELECT CASE WHEN stale THEN (pg_try_advisory_lock(7)) END FROM jobs WHERE id = 1;; SELECT "
    "pg_advisory_unlock(7)",
    "SELECT nextval('tickets');; UPDATE jobs SET ticket = coalesce(ticket, (nextval('tickets'))) WHERE id = 1;; "
    "SELECT currval('tickets')",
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
