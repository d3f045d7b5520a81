"""Promise: a supported statement gives PostgreSQL's result; grouping sets and correlated subqueries are supported.

Trigger: a query within one shard key groups a join by ROLLUP of two columns of one table, and a subquery reads
both.
Right: PostgreSQL's rows. The control writes `l.account + 0 = 1`, so that the reads go one by one.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE products (account int, product int, name text, price int, PRIMARY KEY (account, product))",
    "CREATE TABLE lines (account int, line int, product int, quantity int, PRIMARY KEY (account, line))",
    "INSERT INTO products VALUES (1, 1, 'nut', 5), (1, 2, 'bolt', 7)",
    "INSERT INTO lines VALUES (1, 1, 1, 10), (1, 2, 2, 20), (1, 3, 1, 30)",
]
CASES = [
    "SELECT l.account, l.product, sum(l.quantity * p.price), (SELECT name FROM products x WHERE x.account = "
    "l.account AND x.product = l.product) FROM lines l JOIN products p USING (account, product) WHERE l.account = 1"
    " GROUP BY ROLLUP (l.account, l.product) ORDER BY 1, 2",
]
CONTROLS = [
    "SELECT l.account, l.product, sum(l.quantity * p.price), (SELECT name FROM products x WHERE x.account = "
    "l.account AND x.product = l.product) FROM lines l JOIN products p USING (account, product) WHERE l.account + 0"
    " = 1 GROUP BY ROLLUP (l.account, l.product) ORDER BY 1, 2",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
