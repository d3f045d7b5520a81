"""A schema script followed by seed rows: the first INSERT draws its serial values twice, so ids do not start at 1.

Promise: a supported statement gives PostgreSQL's result. Gaps are a stated limit, but this one takes one connection, no
fault and no concurrency, and comes every time.
Trigger: the last DDL before the INSERT is of another table. The control runs a query in between.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run


def main():
    ids = Cluster(memory="512MB").sql(
        "production",
        "CREATE TABLE accounts (id serial PRIMARY KEY, name text)",
        "CREATE TABLE invoices (account_id int PRIMARY KEY REFERENCES accounts)",
        *(["SELECT * FROM invoices"] if CONTROL else []),
        "INSERT INTO accounts (name) VALUES ('a'), ('b'), ('c')",
        "SELECT id FROM accounts ORDER BY id",
    )
    expect(ids, [(1,), (2,), (3,)], "the ids of a new table's first rows")


run(main)
