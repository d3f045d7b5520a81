"""Promise: a supported statement gives PostgreSQL's result. There a condition that reads nothing of the table is
tested
before the table is read.

Trigger: such a condition, on an outer column or a parameter, guards a cast that is compared with a key.
Right: PostgreSQL's rows. The control has only references that are numbers.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE users (id int PRIMARY KEY, name text)",
    "CREATE TABLE events (id int PRIMARY KEY, kind text, ref text)",
    "INSERT INTO users VALUES (7, 'Ann')",
    "INSERT INTO events VALUES (1, 'user', '7'), (2, 'page', '/home')",
]
CASES = [
    "SELECT (SELECT name FROM users u WHERE e.kind = 'user' AND u.id = e.ref::int) FROM events e ORDER BY e.id",
    "SELECT x.name FROM events e LEFT JOIN LATERAL (SELECT name FROM users u WHERE e.kind = 'user' AND u.id = "
    "e.ref::int LIMIT 1) x ON true ORDER BY e.id",
    "PREPARE find (text) AS SELECT name FROM users WHERE $1 ~ '^[0-9]+$' AND id = $1::int; EXECUTE find('/home')",
]
CONTROLS = [
    "SELECT (SELECT name FROM users u WHERE e.kind = 'user' AND u.id = e.ref::int) FROM events e WHERE e.id < 2",
    "SELECT x.name FROM events e LEFT JOIN LATERAL (SELECT name FROM users u WHERE e.kind = 'user' AND u.id = "
    "e.ref::int LIMIT 1) x ON true WHERE e.id < 2",
    "PREPARE find (text) AS SELECT name FROM users WHERE $1 ~ '^[0-9]+$' AND id = $1::int; EXECUTE find('7')",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
