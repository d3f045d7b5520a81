"""A revert keeps later writes, and is refused if a later foreign key needs what it would take away.

A merge renumbers invoices. A table of payments with a foreign key to them is then created and filled. The revert
succeeds with no option or warning and takes the new numbers away, so each payment now belongs to another invoice.
If the key is NOT VALID, payments are also left without any invoice. The control's merge converts another column.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    got, right = {}, {}
    for name, validity, paid in (("valid", "", "'ann', 'bob'"), ("unchecked", "NOT VALID", "'bob', 'cy'")):
        invoices, payments = f"invoices_{name}", f"payments_{name}"
        cluster.sql(
            "production",
            f"CREATE TABLE {invoices} (account int, number int, payer text, cents int, PRIMARY KEY (account, number))",
            f"INSERT INTO {invoices} VALUES (1, 0, 'ann', 5), (1, 1, 'bob', 5), (1, 2, 'cy', 5)",
        )
        column = "cents" if CONTROL else "number"
        cluster.branch(name, f"ALTER TABLE {invoices} ALTER {column} TYPE int USING {column} + 1")
        cluster.merge(name)
        cluster.sql(
            "production",
            f"CREATE TABLE {payments} (account int, payer text, invoice int, PRIMARY KEY (account, payer))",
            f"ALTER TABLE {payments} ADD FOREIGN KEY (account, invoice) REFERENCES {invoices}"
            f" ON UPDATE CASCADE {validity}",
            f"INSERT INTO {payments} SELECT account, payer, number FROM {invoices} WHERE payer IN ({paid})",
        )
        pairs = f"SELECT p.payer, i.payer FROM {payments} p LEFT JOIN {invoices} i ON i.number = p.invoice ORDER BY 1"
        right[name] = cluster.sql("production", pairs)
        code, answer = cluster.cli("merge", "revert", name)
        assert code in (0, 3), answer
        print(f"{name}: the revert exited {code}")
        got[name] = cluster.sql("production", pairs)
    expect(got, right, "payments and their invoices after the revert")


run(main)
