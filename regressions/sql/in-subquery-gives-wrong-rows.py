"""Promise: PostgreSQL's result; what is not supported, such as `column IN (subquery)`, gives 0A000.

Triggers: (1) `x IN (subquery)` over a WITH query or a subquery in FROM, where the two sides differ in type: text and char(n),
date and timestamp, real and double precision; (2) `column NOT IN ((subquery))`, with doubled parentheses, and a subquery
without rows.
Right: PostgreSQL's rows, or 0A000. The control casts the subquery's column, and gives the doubled subquery one row.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run


SETUP = [
    "CREATE TABLE orders (id int PRIMARY KEY, country text, day date, weight real)",
    "CREATE TABLE blocked (id int PRIMARY KEY, country char(3), at timestamp, weight float8)",
    "CREATE TABLE shipped (id int PRIMARY KEY)",
    "INSERT INTO orders VALUES (1, 'US', '2024-01-01', 0.1), (2, 'KP', '2024-01-02', 0.5), (3, 'DE', '2024-01-03', 2)",
    "INSERT INTO blocked VALUES (1, 'KP', '2024-01-01 12:00', 0.1)",
]
ORDERS = "WITH o AS (SELECT * FROM orders) SELECT id FROM o WHERE"


def cast(type):
    return f"::{type}" if CONTROL else ""


CASES = [
    [
        f"INSERT INTO shipped {ORDERS} country NOT IN (SELECT country{cast('text')} FROM blocked)",
        "SELECT id FROM shipped ORDER BY 1",
    ],
    [f"{ORDERS} day IN (SELECT at{cast('date')} FROM blocked) ORDER BY 1"],
    [f"{ORDERS} weight IN (SELECT weight{cast('real')} FROM blocked) ORDER BY 1"],
    [
        f"DELETE FROM orders WHERE id NOT IN ((SELECT id FROM blocked WHERE id > {0 if CONTROL else 5}))",
        "SELECT id FROM orders ORDER BY 1",
    ],
]


def main():
    ours, theirs = Cluster(shards=2).connect(), Postgres().connect()
    rows(ours, *SETUP), rows(theirs, *SETUP)
    wrong = []
    for case in CASES:
        try:
            got, right = rows(ours, *case), rows(theirs, *case)
        except psycopg2.errors.FeatureNotSupported:
            continue
        if got != right:
            wrong.append(f"`{case[0]}` gives {got}, right is {right}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
