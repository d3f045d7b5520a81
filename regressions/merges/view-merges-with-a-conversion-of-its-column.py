"""A new view merges with the other side's `ALTER COLUMN ... TYPE ... USING` of what it reads, if the type stays.

The view was written for dollars, and then reads cents. PostgreSQL refuses that conversion under a view, and so does a branch.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY, price int)",
        "INSERT INTO invoices VALUES (1, 20), (2, 5000)",
    )
    new_type = "bigint" if CONTROL else "int"
    cluster.branch("cents", f"ALTER TABLE invoices ALTER price TYPE {new_type} USING price * 100")
    cluster.must("merge", "request", "cents")
    cluster.must("merge", "approve", "cents")
    cluster.sql("production", "CREATE VIEW large_invoices AS SELECT id FROM invoices WHERE price > 1000")
    code, _ = cluster.cli("merge", "apply", "cents")
    got = cluster.sql("production", "SELECT id FROM large_invoices ORDER BY id")
    expect((code, got), (3, [(2,)]), "the exit code of merge apply, and the view's rows")


run(main)
