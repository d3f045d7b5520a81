"""Promise: a supported statement gives PostgreSQL's result, and the planner prefers a key that gives "the wanted order".

Trigger: a queue claims its next job by WHERE pg_try_advisory_lock(id) ORDER BY id LIMIT 1, where id is the key.
Right: it holds one lock, as in PostgreSQL. The control sorts in a subquery.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE jobs (id int PRIMARY KEY)",
    "INSERT INTO jobs SELECT generate_series(1, 50)",
]
CASES = [
    "SELECT id FROM jobs WHERE pg_try_advisory_lock(id) ORDER BY id LIMIT 1; SELECT count(*) FROM pg_locks WHERE "
    "locktype = 'advisory'",
]
CONTROLS = [
    "SELECT id FROM (SELECT id FROM jobs ORDER BY id OFFSET 0) j WHERE pg_try_advisory_lock(id) LIMIT 1; SELECT "
    "count(*) FROM pg_locks WHERE locktype = 'advisory'",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
