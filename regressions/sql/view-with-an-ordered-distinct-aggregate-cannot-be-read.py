"""Promise: a view's "meaning is fixed when it is created": a time is read in the creator's zone, and it follows
renames of
enum values.

Trigger: such a literal stands in both the argument and the ORDER BY of an aggregate with DISTINCT.
Right: the view can be read. The control leaves DISTINCT out.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TYPE state AS ENUM ('new', 'paid')",
    "CREATE TABLE charges (id int PRIMARY KEY, state state, at timestamptz)",
]
CASES = [
    "CREATE VIEW weeks AS SELECT array_agg(DISTINCT date_bin('7 days', at, '2024-01-01') ORDER BY date_bin('7 "
    "days', at, '2024-01-01')) FROM charges; SELECT * FROM weeks",
    "CREATE VIEW kinds AS SELECT string_agg(DISTINCT CASE WHEN state = 'new' THEN 'open' ELSE 'done' END, ',' ORDER"
    " BY CASE WHEN state = 'new' THEN 'open' ELSE 'done' END) FROM charges; ALTER TYPE state RENAME VALUE 'new' TO"
    " 'fresh'; SELECT * FROM kinds",
]
CONTROLS = [
    "CREATE VIEW weeks AS SELECT array_agg(date_bin('7 days', at, '2024-01-01') ORDER BY date_bin('7 days', at, "
    "'2024-01-01')) FROM charges; SELECT * FROM weeks",
    "CREATE VIEW kinds AS SELECT string_agg(CASE WHEN state = 'new' THEN 'open' ELSE 'done' END, ',' ORDER BY CASE "
    "WHEN state = 'new' THEN 'open' ELSE 'done' END) FROM charges; ALTER TYPE state RENAME VALUE 'new' TO "
    "'fresh'; SELECT * FROM kinds",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
