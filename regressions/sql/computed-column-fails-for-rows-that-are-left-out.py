"""Promise: a supported statement gives PostgreSQL's result, and "a view is planned as a subquery".

Trigger: a view or a subquery in FROM computes a column that fails for some rows, and the query leaves those rows out by
a join or a subquery.
Right: PostgreSQL's rows, since it computes the column for result rows alone. The control writes the expression out.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE lines (id int PRIMARY KEY, cents int, quantity int, state text)",
    "CREATE TABLE states (name text PRIMARY KEY, billed boolean)",
    "CREATE VIEW priced AS SELECT id, state, cents / quantity AS price FROM lines",
    "INSERT INTO lines VALUES (1, 600, 3, 'sold'), (2, 0, 0, 'void')",
    "INSERT INTO states VALUES ('sold', true), ('void', false)",
]
CASES = [
    "SELECT price FROM priced p JOIN states s ON s.name = p.state WHERE s.billed",
    "SELECT price FROM priced p WHERE state IN (SELECT name FROM states WHERE billed)",
    "SELECT sum(price) FROM priced p WHERE NOT EXISTS (SELECT 1 FROM states s WHERE s.name = p.state AND NOT "
    "billed)",
]
CONTROLS = [
    "SELECT cents / quantity FROM lines p JOIN states s ON s.name = p.state WHERE s.billed",
    "SELECT cents / quantity FROM lines p WHERE state IN (SELECT name FROM states WHERE billed)",
    "SELECT sum(cents / quantity) FROM lines p WHERE NOT EXISTS (SELECT 1 FROM states s WHERE s.name = p.state AND "
    "NOT billed)",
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
