"""Promise: a supported statement gives PostgreSQL's result; a LATERAL item runs once for each row of the items before
it.

Trigger: a LATERAL item draws a number or a uuid for each order, and the orders' lines are joined after it.
Right: the lines of one order share its value. The control draws it in a subquery over the orders.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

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
    "nextval('numbers') AS invoice) x JOIN lines l ON l.order_id = o.id; SELECT order_id, count(DISTINCT invoice) "
    "FROM billed GROUP BY 1 ORDER BY 1",
    "SELECT count(DISTINCT x.token) FROM orders o CROSS JOIN LATERAL (SELECT o.region || gen_random_uuid() AS "
    "token) x JOIN lines l ON l.order_id = o.id",
]
CONTROLS = [
    "INSERT INTO billed SELECT o.id, l.line, o.invoice FROM (SELECT id, region || nextval('numbers') AS invoice "
    "FROM orders) o JOIN lines l ON l.order_id = o.id; SELECT order_id, count(DISTINCT invoice) FROM billed GROUP "
    "BY 1 ORDER BY 1",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
