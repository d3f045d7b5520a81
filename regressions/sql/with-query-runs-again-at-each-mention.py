"""Promise: a supported statement gives PostgreSQL's result. WITH is supported.

Trigger: a WITH query is named twice, and it is not repeatable: it calls gen_random_uuid() or random().
Right: it runs once, so that every mention sees the same rows (a refusal with 0A000 would also do).
The control uses WITH queries that give the same rows at every run.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    db = Cluster(shards=2).connect()
    rows(
        db,
        "CREATE TABLE entries (transfer uuid, side text, cents int, PRIMARY KEY (transfer, side))",
        "CREATE TABLE people (id int PRIMARY KEY, email text)",
        "CREATE TABLE winners (id int PRIMARY KEY, email text)",
        "INSERT INTO people SELECT g, 'p' || g FROM generate_series(1, 1000) g",
    )
    new_id = "md5('x')::uuid" if CONTROL else "gen_random_uuid()"
    draw = "md5(email)" if CONTROL else "random()"
    wrong = []

    def check(statement, query, right):
        try:
            rows(db, statement)
        except psycopg2.errors.FeatureNotSupported:
            return
        got = rows(db, query)
        if got != right:
            wrong.append(f"after `{statement}`, `{query}` gives {got}, right is {right}")

    check(
        f"INSERT INTO entries WITH t AS (SELECT {new_id} AS id) "
        "SELECT id, 'debit', -500 FROM t UNION ALL SELECT id, 'credit', 500 FROM t",
        "SELECT sum(cents) FROM entries GROUP BY transfer ORDER BY 1",
        [(0,)],
    )
    check(
        f"INSERT INTO winners WITH w AS MATERIALIZED (SELECT id, email FROM people ORDER BY {draw} LIMIT 1) "
        "SELECT (SELECT id FROM w), (SELECT email FROM w)",
        "SELECT email = 'p' || id FROM winners",
        [(True,)],
    )
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
