"""Promise: a supported statement gives PostgreSQL's result, and "a view is planned as a subquery".

Trigger: a view or a subquery in FROM computes a column that fails for some rows, and the query leaves those rows out by
a join or a subquery.
Right: PostgreSQL's rows, since it computes the column for result rows alone. The control writes the expression out.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE lines (id int PRIMARY KEY, cents int, quantity int, state text)",
    "CREATE TABLE states (name text PRIMARY KEY, billed boolean)",
    "CREATE VIEW priced AS SELECT id, state, cents / quantity AS price FROM lines",
    "INSERT INTO lines VALUES (1, 600, 3, 'sold'), (2, 0, 0, 'void')",
    "INSERT INTO states VALUES ('sold', true), ('void', false)",
]
CASES = [
    "SELECT price FROM priced p JOIN states s ON s.name = p.state WHERE s.billed",
    "SELECT price FROM priced p WHERE state IN (SELECT name FROM states WHERE billed)",
    "SELECT sum(price) FROM priced p WHERE NOT EXISTS (SELECT 1 FROM states s WHERE s.name = p.state AND NOT "
    "billed)",
]
CONTROLS = [
    "SELECT cents / quantity FROM lines p JOIN states s ON s.name = p.state WHERE s.billed",
    "SELECT cents / quantity FROM lines p WHERE state IN (SELECT name FROM states WHERE billed)",
    "SELECT sum(cents / quantity) FROM lines p WHERE NOT EXISTS (SELECT 1 FROM states s WHERE s.name = p.state AND "
    "NOT billed)",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
