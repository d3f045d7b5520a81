"""Promise: a GROUP BY "spills past 32 MB". Only values that aggregates such as array_agg collect can give 53200.

Trigger: one client of an idle gateway groups 120,000 small rows into as many groups, with eight plain aggregates.
Right: PostgreSQL's result. The control has one aggregate.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE orders (id int PRIMARY KEY, customer int, cents int, items int, day date)",
    "INSERT INTO orders SELECT n, n, n % 1000, n % 7, date '2024-01-01' + n % 365 FROM generate_series(1, 120000) n",
]
CASES = [
    "SELECT count(*), sum(orders) FROM (SELECT customer, count(*) AS orders, sum(cents), avg(cents), min(cents), "
    "max(cents), sum(items), min(day), max(day) FROM orders GROUP BY customer) report",
]
CONTROLS = [
    "SELECT count(*), sum(orders) FROM (SELECT customer, count(*) AS orders FROM orders GROUP BY customer) report",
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
