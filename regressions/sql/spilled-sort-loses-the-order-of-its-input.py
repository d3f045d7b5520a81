"""Promise: PostgreSQL's result, whether or not a sort spills.

Trigger: DISTINCT ON or a window takes its order within each group from a sorted subquery, and the rows pass 32 MB.
Right: each group keeps that order, as it does in PostgreSQL, and here with fewer rows. The control has fewer.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

SETUP = [
    "CREATE TABLE revisions (page int, version int, body text, PRIMARY KEY (page, version))",
    "INSERT INTO revisions SELECT p, v, repeat('x', 2000) FROM generate_series(1, 30) p, generate_series(1, 1000) v",
]
CASES = [
    "SELECT min(version), sum(length(body)) FROM (SELECT DISTINCT ON (page) * FROM (SELECT * FROM revisions ORDER "
    "BY page, version DESC) newest_first) x",
    "SELECT count(*) FILTER (WHERE n <> version), sum(length(body)) FROM (SELECT *, row_number() OVER (PARTITION BY"
    " page) AS n FROM (SELECT * FROM revisions ORDER BY page, version) in_order) x",
]
CONTROLS = [
    "SELECT min(version), sum(length(body)) FROM (SELECT DISTINCT ON (page) * FROM (SELECT * FROM revisions WHERE "
    "page <= 3 ORDER BY page, version DESC) newest_first) x",
    "SELECT count(*) FILTER (WHERE n <> version), sum(length(body)) FROM (SELECT *, row_number() OVER (PARTITION BY"
    " page) AS n FROM (SELECT * FROM revisions WHERE page <= 3 ORDER BY page, version) in_order) x",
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
        if got != right:
            wrong += 1
            print(f"{case}\n    got {got}, right is {right}")
    if wrong:
        raise Bug(f"{wrong} of {len(cases)} statements differ from PostgreSQL")


run(main)
