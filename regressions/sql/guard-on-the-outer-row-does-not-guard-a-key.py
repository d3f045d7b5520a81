"""Promise: a supported statement gives PostgreSQL's result. There a condition that reads nothing of the table is
tested
before the table is read.

Trigger: such a condition, on an outer column or a parameter, guards a cast that is compared with a key.
Right: PostgreSQL's rows. The control has only references that are numbers.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE users (id int PRIMARY KEY, name text)",
    "CREATE TABLE events (id int PRIMARY KEY, kind text, ref text)",
    "INSERT INTO users VALUES (7, 'Ann')",
    "INSERT INTO events VALUES (1, 'user', '7'), (2, 'page', '/home')",
]
CASES = [
    "SELECT (SELECT name FROM users u WHERE e.kind = 'user' AND u.id = e.ref::int) FROM events e ORDER BY e.id",
    "SELECT x.name FROM events e LEFT JOIN LATERAL (SELECT name FROM users u WHERE e.kind = 'user' AND u.id = "
    "e.ref::int LIMIT 1) x ON true ORDER BY e.id",
    "PREPARE find (text) AS SELECT name FROM users WHERE $1 ~ '^[0-9]+$' AND id = $1::int;; EXECUTE find('/home')",
]
CONTROLS = [
    "SELECT (SELECT name FROM users u WHERE e.kind = 'user' AND u.id = e.ref::int) FROM events e WHERE e.id < 2",
    "SELECT x.name FROM events e LEFT JOIN LATERAL (SELECT name FROM users u WHERE e.kind = 'user' AND u.id = "
    "e.ref::int LIMIT 1) x ON true WHERE e.id < 2",
    "PREPARE find (text) AS SELECT name FROM users WHERE $1 ~ '^[0-9]+$' AND id = $1::int;; EXECUTE find('7')",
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
