"""Promise: a supported statement gives PostgreSQL's result.

Trigger: a condition on an outer column or a parameter guards a cast that is compared with a key, in EXISTS or for a
join's second table.
Right: PostgreSQL's rows. The control has a scalar subquery of one table.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE users (id int PRIMARY KEY)",
    "CREATE TABLE orders (id int PRIMARY KEY, u int)",
    "CREATE TABLE events (id int PRIMARY KEY, kind text, ref text)",
    "INSERT INTO users VALUES (7)",
    "INSERT INTO orders VALUES (1, 7)",
    "INSERT INTO events VALUES (1, 'user', '7'), (2, 'page', '/home')",
]
CASES = [
    "SELECT id FROM events e WHERE EXISTS (SELECT 1 FROM users u WHERE e.kind = 'user' AND u.id = e.ref::int)",
    "SELECT sum((SELECT o.id FROM orders o JOIN users u ON u.id = o.u WHERE kind = 'user' AND u.id = ref::int)) "
    "FROM events",
    "PREPARE f (text) AS SELECT o.id FROM orders o JOIN users u ON u.id = o.u WHERE $1 ~ '^[0-9]+$' "
    "AND u.id = $1::int; EXECUTE f('/home')",
]
CONTROLS = [
    "SELECT sum((SELECT u.id FROM users u WHERE kind = 'user' AND u.id = ref::int)) FROM events",
]

run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES))
