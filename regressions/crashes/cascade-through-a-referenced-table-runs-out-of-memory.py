"""A large transaction needs no more memory than a small one. Only a table that cascades to itself is said to keep its
actions in memory.

Trigger: deleting one account cascades to its 120,000 small invoices. Twelve empty tables reference the invoices. No
table references itself.
Right: the delete succeeds.
The control deletes the invoices with a statement of their own first, in the same transaction.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Bug, Cluster, expect, rows, run


def main():
    client = Cluster(shards=1).connect()
    rows(
        client,
        "CREATE TABLE accounts (id int PRIMARY KEY)",
        "CREATE TABLE invoices (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE)",
        "CREATE INDEX ON invoices (account)",
        ";".join(
            f"CREATE TABLE part_{n} (invoice int PRIMARY KEY REFERENCES invoices ON DELETE CASCADE)" for n in range(12)
        ),
        "INSERT INTO accounts VALUES (1)",
        "INSERT INTO invoices SELECT n, 1 FROM generate_series(1, 120000) n",
    )
    try:
        rows(
            client,
            ("DELETE FROM invoices WHERE account = 1; " if CONTROL else "") + "DELETE FROM accounts WHERE id = 1",
        )
    except psycopg2.errors.OutOfMemory as error:
        raise Bug(f"deleting one account got 53200: {error.diag.message_detail}")
    expect(rows(client, "SELECT count(*) FROM invoices"), [(0,)], "invoices left")


run(main)
