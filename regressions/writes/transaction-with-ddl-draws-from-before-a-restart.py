"""Once setval or RESTART has returned, no gateway gives a lower value (docs/sequences.md).

Trigger: a transaction has written a row and then run some DDL, on other tables. Through another gateway, a sequence is
restarted at 5000, and that returns. The transaction then inserts a row whose default draws from the sequence.
Right: it gets 5000 or more.
The control leaves the DDL out of the transaction.

Status: fixed
"""

from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster(gateways=2)
    admin, client = cluster.connect(gateway=1), cluster.connect(gateway=2)
    rows(
        admin,
        "CREATE SEQUENCE numbers",
        "CREATE TABLE invoices (id int PRIMARY KEY, number bigint DEFAULT nextval('numbers'))",
        "CREATE TABLE log (id int PRIMARY KEY)",
    )
    rows(client, "BEGIN", "INSERT INTO log VALUES (1)")
    if not CONTROL:
        rows(client, "CREATE TABLE notes (id int PRIMARY KEY)")
    rows(admin, "ALTER SEQUENCE numbers RESTART WITH 5000")
    rows(client, "INSERT INTO invoices (id) VALUES (1)", "COMMIT")
    [(number,)] = rows(admin, "SELECT number FROM invoices")
    if number < 5000:
        raise Bug(f"a row that was inserted after RESTART WITH 5000 has the number {number}")


run(main)
