"""Promise: WITH RECURSIVE gives PostgreSQL's result, where the outer LIMIT ends a recursion that has no end of its own.

Trigger: a join by key, or a running sum, stands between the recursion and the LIMIT.
Right: the first rows. The control gives the recursion an end.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE flags (value int PRIMARY KEY, name text)",
    "INSERT INTO flags VALUES (1, 'read'), (2, 'write')",
]
CASES = [
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r) SELECT count(*), count(name) < 3 FROM (SELECT"
    " n, name FROM r LEFT JOIN flags ON value = n LIMIT 3) x",
    "SET statement_timeout = 5000; WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, "
    "sum(n) OVER (ROWS UNBOUNDED PRECEDING) FROM r LIMIT 3",
]
CONTROLS = [
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r WHERE n < 9) SELECT count(*), count(name) < 3 "
    "FROM (SELECT n, name FROM r LEFT JOIN flags ON value = n LIMIT 3) x",
    "SET statement_timeout = 5000; WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 9) "
    "SELECT n, sum(n) OVER (ROWS UNBOUNDED PRECEDING) FROM r LIMIT 3",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
