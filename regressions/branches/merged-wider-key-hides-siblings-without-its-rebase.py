"""A branch shows every production row that it has not replaced or deleted. An UPDATE of one row changes one row.

Trigger: a branch has updated 2,500 rows, and merges a wider key, (account, id) to (account, id, version). An own
row of another table breaks a check that was merged meanwhile, so the branch keeps its schema, with the documented warning.
Production then inserts second versions. No fault and no race.
Right: both versions show. With `control` the own row fits the check.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE invoices (account int, id int, version int NOT NULL, paid int, PRIMARY KEY (account, id))",
        "INSERT INTO invoices SELECT 1, i, 1, 0 FROM generate_series(1, 2501) i",
        "CREATE TABLE stock (id int PRIMARY KEY, count int)",
    )
    cluster.branch(
        "b",
        "ALTER TABLE invoices DROP CONSTRAINT invoices_pkey, ADD PRIMARY KEY (account, id, version)",
        "UPDATE invoices SET paid = 5 WHERE id <> 2",
        f"INSERT INTO stock VALUES (1, {1 if CONTROL else -1})",
    )
    cluster.branch("other", "ALTER TABLE stock ADD CHECK (count >= 0)")
    cluster.merge("other")
    cluster.merge("b")
    cluster.sql("production", "INSERT INTO invoices VALUES (1, 1, 2, 0), (1, 2, 2, 0)")
    cluster.must("branch", "wait", "b")
    read = "SELECT id, version, paid FROM invoices WHERE id <= 2 ORDER BY id, version"
    shown = cluster.sql("b", read), cluster.sql("b", "UPDATE invoices SET paid = 9 WHERE id = 2 AND version = 1", read)
    print("verify exits", cluster.cli("branch", "verify", "b")[0])
    right = [(1, 1, 5), (1, 2, 0), (2, 1, 0), (2, 2, 0)], [(1, 1, 5), (1, 2, 0), (2, 1, 9), (2, 2, 0)]
    expect(shown, right, "the rows before and after the UPDATE")


run(main)
