"""Promise: PostgreSQL's results and result types, also for arrays.

Trigger: in coalesce or CASE, a bare array literal stands beside a column such as numeric(5,2)[] or varchar(2)[].
Right: the literal keeps its value. The control casts it to the array type without a precision.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE plans (id int PRIMARY KEY, rates numeric(5,2)[], codes varchar(2)[])",
    "CREATE TABLE quotes (id int PRIMARY KEY, rates numeric[])",
    "INSERT INTO plans VALUES (1, NULL, NULL)",
]
CASES = [
    "SELECT coalesce(rates, '{0.125}')::text FROM plans",
    "INSERT INTO quotes SELECT id, CASE WHEN id > 1 THEN rates ELSE '{0.125}' END FROM plans; SELECT rates::text "
    "FROM quotes",
    "SELECT coalesce(codes, '{unknown}')::text FROM plans",
]
CONTROLS = [
    "SELECT coalesce(rates, '{0.125}'::numeric[])::text FROM plans",
    "INSERT INTO quotes SELECT id, CASE WHEN id > 1 THEN rates ELSE '{0.125}'::numeric[] END FROM plans; SELECT "
    "rates::text FROM quotes",
    "SELECT coalesce(codes, '{unknown}'::varchar[])::text FROM plans",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
