"""Promise: random() and gen_random_uuid() give a new value at each call, for each row.

Triggers: (1) `WHERE random() < p` over a subquery, a WITH query or generate_series, which keeps all rows or none;
(2) two equal volatile calls in a SELECT DISTINCT or in two aggregates, which get one value; (3) a volatile value
before `<> ALL (...)`, which is drawn again for each element.
Right: what PostgreSQL gives (the odds of a false alarm are below 1e-40), or 0A000.
The control writes each query in a form that avoids the trigger.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    db = Cluster(shards=2).connect()
    rows(
        db,
        "CREATE TABLE t (id int PRIMARY KEY)",
        "INSERT INTO t SELECT generate_series(1, 1000)",
        "CREATE TABLE sample (id int PRIMARY KEY)",
    )
    half = "random() + 0 * id < 0.5" if CONTROL else "random() < 0.5"
    distinct = "" if CONTROL else "DISTINCT"
    outside = "NOT IN (0, 1)" if CONTROL else "<> ALL (ARRAY[0, 1])"
    about_half, none = range(250, 751), range(0, 1)
    cases = [
        (
            about_half,
            f"INSERT INTO sample WITH recent AS (SELECT id FROM t) SELECT id FROM recent WHERE {half}",
            "SELECT count(*) FROM sample",
        ),
        (about_half, f"SELECT count(*) FROM generate_series(1, 1000) id WHERE {half}"),
        (
            none,
            f"SELECT count(*) FROM (SELECT {distinct} id, gen_random_uuid() AS shown, gen_random_uuid() AS secret FROM t) s "
            "WHERE shown = secret",
        ),
        (none, f"SELECT (sum(random()) = sum(random(){' + 0' if CONTROL else ''}))::int FROM t"),
        (none, f"SELECT count(*) FROM t WHERE floor(random() * 2)::int {outside}"),
    ]
    wrong = []
    for right, *statements in cases:
        try:
            got = rows(db, *statements)[0][0]
        except psycopg2.errors.FeatureNotSupported:
            continue
        if got not in right:
            wrong.append(f"`{statements[0]}` gives {got}, right is {right[0]} to {right[-1]}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
