"""Promise: PostgreSQL's result, or 0A000 for what is not offered.

Triggers: jsonb_each in a select list, whose record needs quotes or has a NULL; a floating-point key in
jsonb_object_agg; two equal-looking random calls in GROUP BY or in a set-returning function.
Right: PostgreSQL's values, or 0A000. The control has values that need no quotes, and one call.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY)",
    "INSERT INTO t VALUES (1), (2)",
]
CASES = [
    'SELECT jsonb_each_text(\'{"a": null, "b": "x,y"}\')::text',
    'SELECT jsonb_each(\'{"a": "x y", "b": [1, 2]}\')::text',
    "SELECT jsonb_object_agg(1e20::float8, 1)::text",
    "SELECT count(*) FROM (SELECT id, gen_random_uuid() a, gen_random_uuid() b FROM t GROUP BY 1, 2, 3) x WHERE a ="
    " b",
    "SELECT count(*) FROM (SELECT unnest(ARRAY[gen_random_uuid()]) a, unnest(ARRAY[gen_random_uuid()]) b) x WHERE a"
    " = b",
]
CONTROLS = [
    "SELECT jsonb_each_text('{\"a\": 1}')::text",
    "SELECT jsonb_object_agg(1.5::float8, 1)::text",
    "SELECT count(*) FROM (SELECT id, gen_random_uuid() a, gen_random_uuid() b FROM t GROUP BY 1) x WHERE a = b",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES))
