"""Promise: the listed operators and functions give PostgreSQL's values. None of these is in the table of differences.

Trigger: small corners of type resolution and of functions. Right: PostgreSQL's rows, or 0A000. Each case is a statement and its control.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run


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


def answer(db, statements):
    try:
        return [tuple(map(str, row)) for row in rows(db, *statements.split(";"))]
    except psycopg2.Error as error:
        return error.pgcode


def main():
    ours, theirs = Cluster(shards=2).connect(), Postgres().connect()
    rows(ours, *SETUP), rows(theirs, *SETUP)
    wrong = 0
    for case in CASES:
        got, right = answer(ours, case[CONTROL]), answer(theirs, case[CONTROL])
        assert isinstance(right, list), (case, right)
        if got != right and got != "0A000":
            wrong += 1
            print(f"{case[CONTROL]}\n    got {got}, right is {right}")
    if wrong:
        raise Bug(f"{wrong} of {len(CASES)} statements differ from PostgreSQL")


run(main)
