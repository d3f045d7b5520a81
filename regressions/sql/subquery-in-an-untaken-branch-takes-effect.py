"""Promise: a supported statement gives PostgreSQL's result, where a subquery runs only if its value is needed.

Trigger: a branch of CASE or coalesce that no row takes has a subquery with setval, an advisory lock or nextval.
Right: nothing of that happens. The control calls the functions without the subquery.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE jobs (id int PRIMARY KEY, stale boolean, ticket bigint)",
    "CREATE SEQUENCE numbers",
    "CREATE SEQUENCE tickets",
    "INSERT INTO jobs VALUES (1, false, 5)",
]
CASES = [
    "SELECT CASE WHEN stale THEN (SELECT setval('numbers', 1000)) END FROM jobs; SELECT nextval('numbers') < 1000",
    "SELECT CASE WHEN stale THEN (SELECT pg_try_advisory_lock(7)) END FROM jobs WHERE id = 1; SELECT "
    "pg_advisory_unlock(7)",
    "SELECT nextval('tickets'); UPDATE jobs SET ticket = coalesce(ticket, (SELECT nextval('tickets'))) WHERE id = "
    "1; SELECT currval('tickets')",
]
CONTROLS = [
    "SELECT CASE WHEN stale THEN (setval('numbers', 1000)) END FROM jobs; SELECT nextval('numbers') < 1000",
    "SELECT CASE WHEN stale THEN (pg_try_advisory_lock(7)) END FROM jobs WHERE id = 1; SELECT " "pg_advisory_unlock(7)",
    "SELECT nextval('tickets'); UPDATE jobs SET ticket = coalesce(ticket, (nextval('tickets'))) WHERE id = 1; "
    "SELECT currval('tickets')",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
