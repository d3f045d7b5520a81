"""Promise: a supported statement gives PostgreSQL's result; a LATERAL item runs once for each row of the items before
it.

Trigger: a LATERAL item draws a number or a uuid for each order, and the orders' lines are joined after it.
Right: the lines of one order share its value. The control draws it in a subquery over the orders.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE orders (id int PRIMARY KEY, region text)",
    "CREATE TABLE lines (order_id int, line int, PRIMARY KEY (order_id, line))",
    "CREATE TABLE billed (order_id int, line int, invoice text, PRIMARY KEY (order_id, line))",
    "CREATE SEQUENCE numbers",
    "INSERT INTO orders VALUES (1, 'EU-'), (2, 'US-')",
    "INSERT INTO lines SELECT o, n FROM generate_series(1, 2) o, generate_series(1, 3) n",
    "ANALYZE",
]
CASES = [
    "INSERT INTO billed SELECT o.id, l.line, x.invoice FROM orders o CROSS JOIN LATERAL (SELECT o.region || "
    "nextval('numbers') AS invoice) x JOIN lines l ON l.order_id = o.id;; SELECT order_id, count(DISTINCT invoice) "
    "FROM billed GROUP BY 1 ORDER BY 1",
    "SELECT count(DISTINCT x.token) FROM orders o CROSS JOIN LATERAL (SELECT o.region || gen_random_uuid() AS "
    "token) x JOIN lines l ON l.order_id = o.id",
]
CONTROLS = [
    "INSERT INTO billed SELECT o.id, l.line, o.invoice FROM (SELECT id, region || nextval('numbers') AS invoice "
    "FROM orders) o JOIN lines l ON l.order_id = o.id;; SELECT order_id, count(DISTINCT invoice) FROM billed GROUP "
    "BY 1 ORDER BY 1",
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
