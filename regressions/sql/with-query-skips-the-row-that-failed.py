"""Promise: a supported statement gives PostgreSQL's result and SQLSTATE.

Trigger: a WITH query, computed on the gateway, fails for one row. It is named twice: first in a subquery that no row needs, then
where it is needed. The first reader swallows the error, and the second gets all the other rows, as if the bad one were not there.
Right: 22P02, and nothing stored. Here a total that leaves the row out is stored. The control has no unneeded mention.

Status: fixed
"""

import psycopg2
from lib import CONTROL, Cluster, expect, rows, run


def main():
    db = Cluster().connect()
    rows(
        db,
        "CREATE TABLE staged (id int PRIMARY KEY, amount text)",
        "CREATE TABLE reports (id int PRIMARY KEY, cap int, total bigint)",
        "INSERT INTO staged VALUES (1, '10'), (2, '1,000'), (3, '30')",
        "INSERT INTO reports VALUES (1, 99, NULL)",
    )
    cap = "cap" if CONTROL else "coalesce(cap, (SELECT max(n) FROM w))"
    try:
        got = rows(
            db,
            "INSERT INTO reports WITH raw AS (SELECT amount FROM staged), w AS (SELECT amount::int AS n FROM raw)"
            f" SELECT 2, {cap}, (SELECT sum(n) FROM w) FROM reports WHERE id = 1 RETURNING total",
        )
    except psycopg2.Error as error:
        got = error.pgcode
    expect(got, "22P02", "the total of '10', '1,000' and '30'")


run(main)
