"""An UPDATE or DELETE that a view of constants gives no rows asks no shard, so it goes on using that view's old text after a merge.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, rows, run

RATES = "CREATE OR REPLACE VIEW rates (year, country, percent) AS VALUES (2026, 'DE', 19)"


def main():
    cluster = Cluster()
    application = cluster.connect()
    rows(
        application,
        RATES,
        "CREATE TABLE invoices (id int PRIMARY KEY, country text, tax int)",
        "INSERT INTO invoices VALUES (1, 'DE', NULL), (2, 'FR', NULL)",
    )
    cluster.branch("b", RATES + ", (2027, 'DE', 21), (2027, 'FR', 0)")
    cluster.merge("b")
    if CONTROL:
        rows(application, "SELECT * FROM rates")
    rows(
        application,
        "UPDATE invoices SET tax = percent FROM rates WHERE year = 2027 AND rates.country = invoices.country",
        "DELETE FROM invoices USING rates WHERE percent = 0 AND rates.country = invoices.country",
    )
    expect(rows(application, "SELECT * FROM invoices ORDER BY id"), [(1, "DE", 21)], "the rows")


run(main)
