"""Promise: a statement gives PostgreSQL's result.

Trigger: a function with an effect is in a subquery in ON CONFLICT or an INSERT's RETURNING, and no row reaches it.
Right: no effect. In the control a row reaches it.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY, v bigint)",
    "CREATE SEQUENCE s",
    "INSERT INTO t VALUES (1, 1)",
]
CASES = [
    "INSERT INTO t VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET v = (SELECT setval('s', 1000)); SELECT nextval('s')",
    "INSERT INTO t VALUES (1, 1) ON CONFLICT DO NOTHING RETURNING (SELECT pg_try_advisory_lock(8)); "
    "SELECT pg_advisory_unlock(8)",
]
CONTROLS = [
    "INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = (SELECT setval('s', 1000)); SELECT nextval('s')",
    "INSERT INTO t VALUES (3, 1) ON CONFLICT DO NOTHING RETURNING (SELECT pg_try_advisory_lock(8)); "
    "SELECT pg_advisory_unlock(8)",
]

run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
