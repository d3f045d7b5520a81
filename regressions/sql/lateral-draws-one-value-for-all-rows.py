"""Promise: PostgreSQL's result; a LATERAL item runs "for each row".

Trigger: a LATERAL item draws a uuid or a number, and reads the outer row only in a result column that
the outer query does not use.
Right: each row gets a draw of its own. The control uses that column in a condition that always holds.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE people (id int PRIMARY KEY, name text)",
    "CREATE TABLE invitations (person int PRIMARY KEY, token uuid)",
    "CREATE SEQUENCE numbers",
    "INSERT INTO people SELECT n, 'p' || n FROM generate_series(1, 50) n",
]
CASES = [
    "INSERT INTO invitations SELECT p.id, x.token FROM people p, LATERAL (SELECT p.name, gen_random_uuid() AS "
    "token) x;; SELECT count(DISTINCT token) FROM invitations",
    "SELECT count(DISTINCT x.number) FROM people p, LATERAL (SELECT upper(p.name) AS shown, nextval('numbers') AS "
    "number) x",
]
CONTROLS = [
    "INSERT INTO invitations SELECT p.id, x.token FROM people p, LATERAL (SELECT p.name, gen_random_uuid() AS "
    "token) x WHERE x.name <> '';; SELECT count(DISTINCT token) FROM invitations",
    "SELECT count(DISTINCT x.number) FROM people p, LATERAL (SELECT upper(p.name) AS shown, nextval('numbers') AS "
    "number) x WHERE x.shown <> ''",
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
