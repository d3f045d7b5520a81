"""Promise: the listed operators and functions give PostgreSQL's values. None of these is in the table of differences.

Trigger: small corners of type resolution and of functions. Right: PostgreSQL's rows, or 0A000. Each case is a statement and its control.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run


SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY, code char(4), name text, r real, f float8, at timestamp)",
    "INSERT INTO t VALUES (1, 'ab', 'x', 0.1, 5, NULL)",
]
CASES = [
    (
        "SELECT nullif(date '2024-03-10', timestamp '2000-01-01')::text",
        "SELECT nullif(date '2024-03-10', date '2000-01-01')::text",
    ),
    ("SELECT id FROM t WHERE '0.1' IN (r, f)", "SELECT id FROM t WHERE '0.1' = r OR '0.1' = f"),
    ("SELECT id FROM t WHERE 'ab ' IN (code, name)", "SELECT id FROM t WHERE 'ab ' = code OR 'ab ' = name"),
    ("SELECT id FROM t WHERE code = ANY (ARRAY['ab '])", "SELECT id FROM t WHERE code = ANY (ARRAY['ab '::text])"),
    (
        "INSERT INTO t (id, at) SELECT 2, '2024-01-01 00:00+05' UNION ALL SELECT 3, timestamptz '2024-01-01 00:00+05' RETURNING at",
        "INSERT INTO t (id, at) SELECT 2, timestamptz '2024-01-01 00:00+05' RETURNING at",
    ),
    ("SELECT jsonb_build_object(1e-5::float8, 1)::text", "SELECT jsonb_build_object(0.5::float8, 1)::text"),
    ("SELECT '[1, 2]'::jsonb #> '{+1}'", "SELECT '[1, 2]'::jsonb #> '{1}'"),
    ("SELECT sum('-0'::float8)::text", "SELECT sum('0'::float8)::text"),
    ("SELECT power(100::numeric, 2.5)::text", "SELECT power(99::numeric, 2.5)::text"),
]


def main():
    compare_with_postgres(SETUP, [case[CONTROL] for case in CASES])


run(main)
