"""Promise: PostgreSQL's result; writes that join "find and lock their rows, in the order of the key, and then write them
by key".

Trigger: UPDATE ... FROM closes a gap in the keys of a sharded table, so each row takes the key of the one before.
Right: it succeeds, as in PostgreSQL and as without FROM. The control leaves FROM out.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE ranks (place int PRIMARY KEY)",
    "INSERT INTO ranks SELECT generate_series(2, 20)",
]
CASES = [
    "UPDATE ranks SET place = place - gap FROM (SELECT min(place) - 1 AS gap FROM ranks) x;; SELECT min(place), "
    "max(place) FROM ranks",
]
CONTROLS = [
    "UPDATE ranks SET place = place - (SELECT min(place) - 1 FROM ranks);; SELECT min(place), max(place) FROM ranks",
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
