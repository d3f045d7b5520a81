"""Promise: PostgreSQL's result; writes that join "find and lock their rows, in the order of the key, and then write them
by key".

Trigger: UPDATE ... FROM closes a gap in the keys of a sharded table, so each row takes the key of the one before.
Right: it succeeds, as in PostgreSQL and as without FROM. The control leaves FROM out.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE ranks (place int PRIMARY KEY)",
    "INSERT INTO ranks SELECT generate_series(2, 20)",
]
CASES = [
    "UPDATE ranks SET place = place - gap FROM (SELECT min(place) - 1 AS gap FROM ranks) x; SELECT min(place), "
    "max(place) FROM ranks",
]
CONTROLS = [
    "UPDATE ranks SET place = place - (SELECT min(place) - 1 FROM ranks); SELECT min(place), max(place) FROM ranks",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
