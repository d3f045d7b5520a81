"""Promise: a large transaction needs no more memory than a small one. Only a table that cascades to itself is said to
keep its actions in memory.

Trigger: deleting one account cascades to its 120,000 small invoices, which twelve empty tables reference. An invoice
has a second, unused key to the accounts.
Right: the delete succeeds. The control has no second key.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Bug, Cluster, expect, rows, run


def main():
    client = Cluster(shards=1).connect()
    payer = "payer int" if CONTROL else "payer int REFERENCES accounts"
    rows(
        client,
        "CREATE TABLE accounts (id int PRIMARY KEY)",
        f"CREATE TABLE invoices (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE, {payer})",
        "CREATE INDEX ON invoices (account)",
        "CREATE INDEX ON invoices (payer)",
        ";".join(
            f"CREATE TABLE part_{n} (invoice int PRIMARY KEY REFERENCES invoices ON DELETE CASCADE)" for n in range(12)
        ),
        "INSERT INTO accounts VALUES (1)",
        "INSERT INTO invoices SELECT n, 1 FROM generate_series(1, 120000) n",
    )
    try:
        rows(client, "DELETE FROM accounts WHERE id = 1")
    except psycopg2.errors.OutOfMemory as error:
        raise Bug(f"deleting one account got 53200: {error.diag.message_detail}")
    expect(rows(client, "SELECT count(*) FROM invoices"), [(0,)], "invoices left")


run(main)
