"""Promise: a view's "meaning is fixed when it is created": a time is read in the creator's zone, and it follows
renames of
enum values.

Trigger: such a literal stands in both the argument and the ORDER BY of an aggregate with DISTINCT.
Right: the view can be read. The control leaves DISTINCT out.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TYPE state AS ENUM ('new', 'paid')",
    "CREATE TABLE charges (id int PRIMARY KEY, state state, at timestamptz)",
]
CASES = [
    "CREATE VIEW weeks AS SELECT array_agg(DISTINCT date_bin('7 days', at, '2024-01-01') ORDER BY date_bin('7 "
    "days', at, '2024-01-01')) FROM charges;; SELECT * FROM weeks",
    "CREATE VIEW kinds AS SELECT string_agg(DISTINCT CASE WHEN state = 'new' THEN 'open' ELSE 'done' END, ',' ORDER"
    " BY CASE WHEN state = 'new' THEN 'open' ELSE 'done' END) FROM charges;; ALTER TYPE state RENAME VALUE 'new' TO"
    " 'fresh';; SELECT * FROM kinds",
]
CONTROLS = [
    "CREATE VIEW weeks AS SELECT array_agg(date_bin('7 days', at, '2024-01-01') ORDER BY date_bin('7 days', at, "
    "'2024-01-01')) FROM charges;; SELECT * FROM weeks",
    "CREATE VIEW kinds AS SELECT string_agg(CASE WHEN state = 'new' THEN 'open' ELSE 'done' END, ',' ORDER BY CASE "
    "WHEN state = 'new' THEN 'open' ELSE 'done' END) FROM charges;; ALTER TYPE state RENAME VALUE 'new' TO "
    "'fresh';; SELECT * FROM kinds",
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
