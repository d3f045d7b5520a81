"""Promise: a supported statement gives PostgreSQL's result, and the planner prefers a key that gives "the wanted order".

Trigger: a queue claims its next job by WHERE pg_try_advisory_lock(id) ORDER BY id LIMIT 1, where id is the key.
Right: it holds one lock, as in PostgreSQL. The control sorts in a subquery.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE jobs (id int PRIMARY KEY)",
    "INSERT INTO jobs SELECT generate_series(1, 50)",
]
CASES = [
    "SELECT id FROM jobs WHERE pg_try_advisory_lock(id) ORDER BY id LIMIT 1;; SELECT count(*) FROM pg_locks WHERE "
    "locktype = 'advisory'",
]
CONTROLS = [
    "SELECT id FROM (SELECT id FROM jobs ORDER BY id OFFSET 0) j WHERE pg_try_advisory_lock(id) LIMIT 1;; SELECT "
    "count(*) FROM pg_locks WHERE locktype = 'advisory'",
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
