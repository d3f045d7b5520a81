"""Promise: the aggregates work "each with DISTINCT, ORDER BY and FILTER", with PostgreSQL's results.

Trigger: string_agg with both DISTINCT and ORDER BY ... DESC.
Right: the values in falling order. The control leaves DISTINCT out.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE sales (id int PRIMARY KEY, shop int, year text)",
    "CREATE TABLE summary (shop int PRIMARY KEY, years text)",
    "INSERT INTO sales VALUES (1, 1, '2022'), (2, 1, '2024'), (3, 1, '2023'), (4, 1, '2024')",
]
CASES = [
    "SELECT string_agg(DISTINCT year, ',' ORDER BY year DESC) FROM sales",
    "INSERT INTO summary SELECT shop, string_agg(DISTINCT year, ',' ORDER BY year DESC) FROM sales GROUP BY shop; "
    "SELECT * FROM summary",
]
CONTROLS = [
    "SELECT string_agg(year, ',' ORDER BY year DESC) FROM sales",
    "INSERT INTO summary SELECT shop, string_agg(year, ',' ORDER BY year DESC) FROM sales GROUP BY shop; SELECT * "
    "FROM summary",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
