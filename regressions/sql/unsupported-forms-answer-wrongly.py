"""Promise: what is not supported (arrays, correlated subqueries, window functions) gives 0A000. The rest gives PostgreSQL's result.

Trigger: such a construct over a WITH query, a subquery in FROM or constants, where the gateway computes it itself.
Right: PostgreSQL's rows, or 0A000. Each case is a statement and its control.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run


SETUP = [
    "CREATE TABLE loans (id int PRIMARY KEY)",
    "CREATE TABLE payments (loan int, cents int, PRIMARY KEY (loan, cents))",
    "INSERT INTO loans VALUES (1), (2), (3)",
    "INSERT INTO payments VALUES (1, 10), (1, 20), (2, 30), (3, 40)",
]
L = "WITH l AS (SELECT * FROM loans)"
CASES = [
    (
        f"{L} SELECT id, (WITH p AS (SELECT cents FROM payments WHERE loan = l.id) SELECT (SELECT max(cents) FROM p)) FROM l ORDER BY 1",
        f"{L} SELECT id, (WITH p AS (SELECT cents FROM payments WHERE loan = l.id) SELECT max(cents) FROM p) FROM l ORDER BY 1",
    ),
    (f"{L} SELECT (SELECT sum(l.id)) FROM l", f"{L} SELECT sum(l.id) FROM l"),
    (f"{L} SELECT count(*), row_number() OVER () FROM l", f"{L} SELECT count(*) FROM l"),
    (
        f"{L} SELECT id, generate_series(1, 2), row_number() OVER (ORDER BY id) FROM l ORDER BY 1, 2",
        f"{L} SELECT id, row_number() OVER (ORDER BY id) FROM l ORDER BY 1, 2",
    ),
    (
        f"{L} SELECT DISTINCT ON (id) id, generate_series(1, 2) FROM l ORDER BY id",
        f"{L} SELECT DISTINCT ON (id) id FROM l ORDER BY id",
    ),
    ("SELECT ARRAY[10] > ARRAY[9], ARRAY[1.0] = ARRAY[1.00]", "SELECT 10 > 9, 1.0 = 1.00"),
    ("SELECT (ARRAY[1, 2] || 3)::text", "SELECT ARRAY[1, 2, 3]::text"),
]


def main():
    compare_with_postgres(SETUP, [case[CONTROL] for case in CASES])


run(main)
