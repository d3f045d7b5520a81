"""Promise: UPDATE, DELETE and INSERT "can stand in or after WITH"; what is not supported "fails with 0A000".

Trigger: a write inside WITH has a WITH of its own, as when a queue's claim is wrapped to sort what it returns.
Right: PostgreSQL's rows, or 0A000. The control puts both parts in one WITH.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE jobs (id int PRIMARY KEY, state text)",
    "INSERT INTO jobs VALUES (1, 'new'), (2, 'new'), (3, 'new')",
]
CASES = [
    "WITH claimed AS (WITH picked AS (SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 2) UPDATE jobs SET "
    "state = 'running' FROM picked WHERE picked.id = jobs.id RETURNING jobs.id) SELECT * FROM claimed ORDER BY id",
]
CONTROLS = [
    "WITH picked AS (SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 2), claimed AS (UPDATE jobs SET "
    "state = 'running' FROM picked WHERE picked.id = jobs.id RETURNING jobs.id) SELECT * FROM claimed ORDER BY id",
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
