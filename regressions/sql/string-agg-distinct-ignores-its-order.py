"""Promise: the aggregates work "each with DISTINCT, ORDER BY and FILTER", with PostgreSQL's results.

Trigger: string_agg with both DISTINCT and ORDER BY ... DESC.
Right: the values in falling order. The control leaves DISTINCT out.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE sales (id int PRIMARY KEY, shop int, year text)",
    "CREATE TABLE summary (shop int PRIMARY KEY, years text)",
    "INSERT INTO sales VALUES (1, 1, '2022'), (2, 1, '2024'), (3, 1, '2023'), (4, 1, '2024')",
]
CASES = [
    "SELECT string_agg(DISTINCT year, ',' ORDER BY year DESC) FROM sales",
    "INSERT INTO summary SELECT shop, string_agg(DISTINCT year, ',' ORDER BY year DESC) FROM sales GROUP BY shop;; "
    "SELECT * FROM summary",
]
CONTROLS = [
    "SELECT string_agg(year, ',' ORDER BY year DESC) FROM sales",
    "INSERT INTO summary SELECT shop, string_agg(year, ',' ORDER BY year DESC) FROM sales GROUP BY shop;; SELECT * "
    "FROM summary",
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
