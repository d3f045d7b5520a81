"""Promise: "A WITH query runs once, however often it is named", and gives PostgreSQL's result.

Trigger: a WITH query picks a random sample by `id IN (SELECT ... ORDER BY random() LIMIT n)`, and is named once, in
a
correlated subquery or a LATERAL item.
Right: every outer row meets the same sample. The control writes AS MATERIALIZED.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE people (id int PRIMARY KEY, club int, chair int)",
    "INSERT INTO people SELECT n, 1 FROM generate_series(1, 50) n",
]
CASES = [
    "WITH drawn AS (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT 1)) SELECT "
    "count(DISTINCT (SELECT d.id FROM drawn d WHERE d.club = p.club)) FROM people p",
    "WITH drawn AS (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT 1)) UPDATE "
    "people p SET chair = (SELECT d.id FROM drawn d WHERE d.club = p.club);; SELECT count(DISTINCT chair) FROM "
    "people",
    "WITH drawn AS (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT 3)) SELECT "
    "count(DISTINCT x.id) FROM people p, LATERAL (SELECT d.id FROM drawn d WHERE d.club = p.club) x",
]
CONTROLS = [
    "WITH drawn AS MATERIALIZED (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT "
    "1)) SELECT count(DISTINCT (SELECT d.id FROM drawn d WHERE d.club = p.club)) FROM people p",
    "WITH drawn AS MATERIALIZED (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT "
    "1)) UPDATE people p SET chair = (SELECT d.id FROM drawn d WHERE d.club = p.club);; SELECT count(DISTINCT "
    "chair) FROM people",
    "WITH drawn AS MATERIALIZED (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT "
    "3)) SELECT count(DISTINCT x.id) FROM people p, LATERAL (SELECT d.id FROM drawn d WHERE d.club = p.club) x",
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
