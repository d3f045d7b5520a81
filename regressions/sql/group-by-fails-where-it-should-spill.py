"""Promise: a GROUP BY "spills past 32 MB". Only values that aggregates such as array_agg collect can give 53200.

Trigger: one client of an idle gateway groups 120,000 small rows into as many groups, with eight plain aggregates.
Right: PostgreSQL's result. The control has one aggregate.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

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


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
