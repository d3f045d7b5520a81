"""Promise: a supported statement gives PostgreSQL's result.

Trigger: a function in FROM has an alias that is not its column's name (jsonb_array_elements' column is `value`),
and
the same word names a result in GROUP BY, or a column of an outer query.
Right: the word means the result or the outer column, as in PostgreSQL. The control names those by number or table.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE orders (id int PRIMARY KEY, items jsonb, tags jsonb, label text)",
    'INSERT INTO orders VALUES (1, \'[{"sku": "a", "n": 1}, {"sku": "b", "n": 5}]\', \'["Red", "big"]\', \'big\')',
    'INSERT INTO orders VALUES (2, \'[{"sku": "a", "n": 2}]\', \'["red"]\', \'big\')',
]
CASES = [
    "SELECT item->>'sku' AS item, sum((item->>'n')::int) FROM orders, jsonb_array_elements(items) item GROUP BY "
    "item ORDER BY 1, 2",
    "SELECT lower(tag) AS tag, count(*) FROM orders, jsonb_array_elements_text(tags) tag GROUP BY tag ORDER BY 1, 2",
    "SELECT n / 3 AS bucket, count(*) FROM generate_series(0, 5) bucket(n) GROUP BY bucket ORDER BY 1, 2",
    "SELECT id FROM orders WHERE EXISTS (SELECT 1 FROM jsonb_array_elements_text(tags) label(v) WHERE v = label) "
    "ORDER BY 1",
]
CONTROLS = [
    "SELECT item->>'sku' AS item, sum((item->>'n')::int) FROM orders, jsonb_array_elements(items) item GROUP BY 1 "
    "ORDER BY 1, 2",
    "SELECT lower(tag) AS tag, count(*) FROM orders, jsonb_array_elements_text(tags) tag GROUP BY 1 ORDER BY 1, 2",
    "SELECT n / 3 AS bucket, count(*) FROM generate_series(0, 5) bucket(n) GROUP BY 1 ORDER BY 1, 2",
    "SELECT id FROM orders WHERE EXISTS (SELECT 1 FROM jsonb_array_elements_text(tags) label(v) WHERE v = "
    "orders.label) ORDER BY 1",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
