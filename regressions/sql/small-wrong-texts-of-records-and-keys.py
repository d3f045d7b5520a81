"""Promise: PostgreSQL's result, or 0A000 for what is not offered.

Triggers: jsonb_each in a select list, whose record needs quotes or has a NULL; a floating-point key in
jsonb_object_agg; two equal-looking random calls in GROUP BY or in a set-returning function.
Right: PostgreSQL's values, or 0A000. The control has values that need no quotes, and one call.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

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


def answer(connect, case):
    connection = connect()
    try:
        return [tuple(map(str, row)) for row in rows(connection, *case.split(";;"))]
    except psycopg2.Error as error:
        return error.pgcode or "a closed connection"
    finally:
        connection.close()


def main():
    ours, theirs = Cluster(), Postgres()
    rows(ours.connect(), *SETUP), rows(theirs.connect(), *SETUP)
    cases, wrong = CONTROLS if CONTROL else CASES, 0
    for case in cases:
        got, right = answer(ours.connect, case), answer(theirs.connect, case)
        assert isinstance(right, list), (case, right)
        if got != right and got != "0A000":
            wrong += 1
            print(f"{case}\n    got {got}, right is {right}")
    if wrong:
        raise Bug(f"{wrong} of {len(cases)} statements differ from PostgreSQL")


run(main)
