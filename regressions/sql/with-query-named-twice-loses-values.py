"""Promise: a supported statement gives PostgreSQL's result; anything else gives 0A000.

Trigger: a WITH query that makes several rows of each input row (generate_series or unnest in its select list, or a join of two
WITH queries) is read by the outer query and also by a subquery. Nothing is random.
Right: PostgreSQL's rows, or 0A000. The control puts a copy of the WITH query, under another name, in the subquery.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run


SETUP = [
    "CREATE TABLE loans (id int PRIMARY KEY, cents int)",
    "CREATE TABLE payments (loan int, n int, cents int, PRIMARY KEY (loan, n))",
    "CREATE TABLE plan (n serial PRIMARY KEY, loan int, month int, cents int)",
    "INSERT INTO loans VALUES (1, 300), (2, 600)",
    "INSERT INTO payments VALUES (1, 1, 10), (1, 2, 20), (1, 3, 30), (2, 1, 40), (2, 2, 50), (2, 3, 60)",
]
OTHER = "copy" if CONTROL else "c"
MONTHS = "SELECT id, cents, generate_series(1, 3) AS month FROM (SELECT * FROM loans) l"
JOINED = "SELECT l.id, p.cents FROM l JOIN p ON p.loan = l.id"
CASES = [
    [
        f"INSERT INTO plan (loan, month, cents) WITH c AS ({MONTHS}), copy AS ({MONTHS}) "
        f"SELECT id, month, cents / (SELECT max(month) FROM {OTHER}) FROM c",
        "SELECT loan, month, cents FROM plan ORDER BY 1, 2",
    ],
    [
        f"WITH l AS (SELECT * FROM loans), p AS (SELECT * FROM payments), c AS ({JOINED}), copy AS ({JOINED}) "
        f"SELECT count(*), sum(cents) FROM c WHERE cents >= (SELECT min(cents) FROM {OTHER})"
    ],
]


def main():
    ours, theirs = Cluster(shards=2).connect(), Postgres().connect()
    rows(ours, *SETUP), rows(theirs, *SETUP)
    wrong = []
    for case in CASES:
        try:
            got, right = rows(ours, *case), rows(theirs, *case)
        except psycopg2.errors.FeatureNotSupported:
            continue
        if got != right:
            wrong.append(f"`{case[0][:40]}...` gives {got}, right is {right}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
