"""Promise: a statement that PostgreSQL runs either gives its result, or 0A000.

Trigger: ordinary statements that fail with another SQLSTATE. Right: PostgreSQL's rows, or 0A000. Each case is a statement and its control.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run


SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY, n int, day date)",
    "CREATE TABLE days (day date PRIMARY KEY)",
    "CREATE TABLE empty (id int PRIMARY KEY)",
    "INSERT INTO t VALUES (1, 1), (2, 1)",
    "INSERT INTO days VALUES ('2024-01-01')",
    "CREATE TABLE u (org int, id int, email varchar(20), active bool, verified bool, PRIMARY KEY (org, id))",
    "CREATE UNIQUE INDEX ON u (org, lower(email)) WHERE active",
    "CREATE UNIQUE INDEX ON u (org, lower(email)) WHERE verified",
    "INSERT INTO u VALUES (1, 1, 'a', false, true)",
]
GUARDED = "SELECT CASE WHEN EXISTS (SELECT 1 FROM empty) THEN (SELECT 100 / count(*) FROM empty) END"
UPSERT = "INSERT INTO u VALUES (1, 2, 'A', true, true) ON CONFLICT (org, {}) WHERE {} DO NOTHING RETURNING id"
CASES = [
    (f"{GUARDED} FROM t", GUARDED),
    ("SELECT coalesce(n, (SELECT id FROM t)) FROM t", "SELECT coalesce(n, (SELECT max(id) FROM t)) FROM t"),
    (UPSERT.format("lower(email)", "active AND verified"), UPSERT.format("lower(email)", "verified")),
    (UPSERT.format("lower(email)", "verified = true"), UPSERT.format("lower(email)", "verified")),
    (UPSERT.format("lower(email::text)", "verified"), UPSERT.format("lower(email)", "verified")),
    (
        "(SELECT id, n FROM t ORDER BY id LIMIT 1) UNION ALL (SELECT 9, NULL) ORDER BY 1",
        "(SELECT id, n FROM t ORDER BY id LIMIT 1) UNION ALL SELECT 9, NULL ORDER BY 1",
    ),
    (
        "SELECT n + (SELECT 1), count(*) FROM t GROUP BY n + (SELECT 1)",
        "SELECT n + (SELECT 1), count(*) FROM t GROUP BY 1",
    ),
    (
        "SELECT day FROM days WHERE day < timestamptz '294276-12-31'",
        "SELECT day FROM days WHERE day < timestamptz '294276-12-01'",
    ),
    ("SELECT generate_series(1, 2) FROM t WHERE id = 1", "SELECT generate_series(1, 2)"),
    ("SELECT quote_literal(id) FROM t WHERE id = 1", "SELECT quote_literal(id::text) FROM t WHERE id = 1"),
    ("SELECT length((2::numeric ^ 10000)::text)", "SELECT length((2::numeric ^ 1000)::text)"),
    (
        "INSERT INTO t (id, day) (SELECT 7, '2024-01-01') RETURNING day",
        "INSERT INTO t (id, day) SELECT 7, '2024-01-01' RETURNING day",
    ),
]


def main():
    compare_with_postgres(SETUP, [case[CONTROL] for case in CASES])


run(main)
