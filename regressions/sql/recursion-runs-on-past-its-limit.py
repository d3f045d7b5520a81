"""Promise: WITH RECURSIVE gives PostgreSQL's result, where the outer LIMIT ends a recursion that has no end of its own.

Trigger: a join by key, or a running sum, stands between the recursion and the LIMIT.
Right: the first rows. The control gives the recursion an end.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE flags (value int PRIMARY KEY, name text)",
    "INSERT INTO flags VALUES (1, 'read'), (2, 'write')",
]
CASES = [
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r) SELECT count(*), count(name) < 3 FROM (SELECT"
    " n, name FROM r LEFT JOIN flags ON value = n LIMIT 3) x",
    "SET statement_timeout = 5000;; WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, "
    "sum(n) OVER (ROWS UNBOUNDED PRECEDING) FROM r LIMIT 3",
]
CONTROLS = [
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r WHERE n < 9) SELECT count(*), count(name) < 3 "
    "FROM (SELECT n, name FROM r LEFT JOIN flags ON value = n LIMIT 3) x",
    "SET statement_timeout = 5000;; WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 9) "
    "SELECT n, sum(n) OVER (ROWS UNBOUNDED PRECEDING) FROM r LIMIT 3",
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
