"""Promise: PostgreSQL's result.

Trigger: the value of `CASE value WHEN` is a nextval, or a subquery that picks a row at random.
Right: it is computed once, so one branch always matches. The control computes it in a WITH query first.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE SEQUENCE turn",
    "CREATE TABLE teams (id int PRIMARY KEY)",
    "CREATE TABLE tickets (id int PRIMARY KEY, team text)",
    "INSERT INTO teams VALUES (1), (2)",
]
CASES = [
    "INSERT INTO tickets SELECT n, CASE nextval('turn') % 3 WHEN 0 THEN 'a' WHEN 1 THEN 'b' WHEN 2 THEN 'c' END "
    "FROM generate_series(1, 6) n; SELECT * FROM tickets ORDER BY id",
    "SELECT count(CASE (SELECT id FROM teams WHERE n > 0 ORDER BY random() LIMIT 1) WHEN 1 THEN 'a' WHEN 2 THEN 'b'"
    " END) FROM generate_series(1, 100) n",
]
CONTROLS = [
    "WITH d AS MATERIALIZED (SELECT n, nextval('turn') % 3 AS v FROM generate_series(1, 6) n) INSERT INTO tickets "
    "SELECT n, CASE v WHEN 0 THEN 'a' WHEN 1 THEN 'b' WHEN 2 THEN 'c' END FROM d; SELECT * FROM tickets ORDER BY "
    "id",
    "WITH d AS MATERIALIZED (SELECT (SELECT id FROM teams WHERE n > 0 ORDER BY random() LIMIT 1) AS v FROM "
    "generate_series(1, 100) n) SELECT count(CASE v WHEN 1 THEN 'a' WHEN 2 THEN 'b' END) FROM d",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
