"""Promise: PostgreSQL's result for a supported statement; "anything else fails with 0A000".

Triggers: several valid statements that get 42P10, 42803, 42804, 42601, 42704 or 42883 for a listed function.
Right: PostgreSQL's rows, or 0A000. The control spells some of them in another way.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY, name varchar(9))",
    "INSERT INTO t VALUES (1, 'Ann')",
]
CASES = [
    "SELECT array_agg(DISTINCT t.name ORDER BY name) FROM t",
    "SELECT lower(name), count(*) FROM t GROUP BY lower(name::text)",
    "BEGIN; CREATE TABLE n (id int PRIMARY KEY, name text); SELECT id, name, count(*) FROM n GROUP BY id",
    "SELECT percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY id) FROM t",
    "INSERT INTO t VALUES (2, 'a') UNION ALL VALUES (3, 'b') RETURNING id",
    "CREATE TABLE log (payload json, at date); SELECT * FROM log",
    "SELECT row_number() OVER (ORDER BY unnest(ARRAY[2, 1]))",
]
CONTROLS = [
    "SELECT array_agg(DISTINCT name ORDER BY name) FROM t",
    "SELECT lower(name), count(*) FROM t GROUP BY lower(name)",
    "SELECT id, name, count(*) FROM t GROUP BY id",
    "CREATE TABLE log (at date, payload json); SELECT * FROM log",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES))
