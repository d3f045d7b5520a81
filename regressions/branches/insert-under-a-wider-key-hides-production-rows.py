"""A branch shows every production row that it has not replaced or deleted. A write holds the row that its statement found.

Trigger: a branch adds a column to the primary key, (account, id) to (account, id, version), and does what that is for: it inserts
version 2 of each row. No fault and no race.
Right: both versions show, as in PostgreSQL. With `control` the new rows also have new ids.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster, shift = Cluster(shards=1, memory="512MB"), 10 if CONTROL else 0
    cluster.sql(
        "production",
        "CREATE TABLE invoices (account int, id int, version int NOT NULL, PRIMARY KEY (account, id))",
        "INSERT INTO invoices VALUES (1, 1, 1), (1, 2, 1)",
    )
    cluster.branch(
        "b",
        "ALTER TABLE invoices DROP CONSTRAINT invoices_pkey, ADD PRIMARY KEY (account, id, version)",
        f"INSERT INTO invoices SELECT account, id + {shift}, 2 FROM invoices",
    )
    right, read = [
        (1, 1),
        (2, 1),
        (1 + shift, 2),
        (2 + shift, 2),
    ], "SELECT id, version FROM invoices ORDER BY version, id"
    expect(cluster.sql("b", read), right, f"the branch (verify exits {cluster.cli('branch', 'verify', 'b')[0]})")
    cluster.merge("b")
    expect(cluster.sql("b", read), right, "the branch after its merge")


run(main)
