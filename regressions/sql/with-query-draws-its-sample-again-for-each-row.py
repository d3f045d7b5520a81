"""Promise: "A WITH query runs once, however often it is named", and gives PostgreSQL's result.

Trigger: a WITH query picks a random sample by `id IN (SELECT ... ORDER BY random() LIMIT n)`, and is named once, in
a
correlated subquery or a LATERAL item.
Right: every outer row meets the same sample. The control writes AS MATERIALIZED.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE people (id int PRIMARY KEY, club int, chair int)",
    "INSERT INTO people SELECT n, 1 FROM generate_series(1, 50) n",
]
CASES = [
    "WITH drawn AS (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT 1)) SELECT "
    "count(DISTINCT (SELECT d.id FROM drawn d WHERE d.club = p.club)) FROM people p",
    "WITH drawn AS (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT 1)) UPDATE "
    "people p SET chair = (SELECT d.id FROM drawn d WHERE d.club = p.club); SELECT count(DISTINCT chair) FROM "
    "people",
    "WITH drawn AS (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT 3)) SELECT "
    "count(DISTINCT x.id) FROM people p, LATERAL (SELECT d.id FROM drawn d WHERE d.club = p.club) x",
]
CONTROLS = [
    "WITH drawn AS MATERIALIZED (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT "
    "1)) SELECT count(DISTINCT (SELECT d.id FROM drawn d WHERE d.club = p.club)) FROM people p",
    "WITH drawn AS MATERIALIZED (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT "
    "1)) UPDATE people p SET chair = (SELECT d.id FROM drawn d WHERE d.club = p.club); SELECT count(DISTINCT "
    "chair) FROM people",
    "WITH drawn AS MATERIALIZED (SELECT * FROM people WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT "
    "3)) SELECT count(DISTINCT x.id) FROM people p, LATERAL (SELECT d.id FROM drawn d WHERE d.club = p.club) x",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
