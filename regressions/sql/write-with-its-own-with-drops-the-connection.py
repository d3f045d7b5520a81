"""Promise: UPDATE, DELETE and INSERT "can stand in or after WITH"; what is not supported "fails with 0A000".

Trigger: a write inside WITH has a WITH of its own, as when a queue's claim is wrapped to sort what it returns.
Right: PostgreSQL's rows, or 0A000. The control puts both parts in one WITH.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE jobs (id int PRIMARY KEY, state text)",
    "INSERT INTO jobs VALUES (1, 'new'), (2, 'new'), (3, 'new')",
]
CASES = [
    "WITH claimed AS (WITH picked AS (SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 2) UPDATE jobs SET "
    "state = 'running' FROM picked WHERE picked.id = jobs.id RETURNING jobs.id) SELECT * FROM claimed ORDER BY id",
]
CONTROLS = [
    "WITH picked AS (SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 2), claimed AS (UPDATE jobs SET "
    "state = 'running' FROM picked WHERE picked.id = jobs.id RETURNING jobs.id) SELECT * FROM claimed ORDER BY id",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES))
