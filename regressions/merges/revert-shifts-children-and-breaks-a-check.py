"""A revert must keep what was written since its merge, or be blocked.

After a merge that renumbered only the parents, it gave a child that was written since another parent. After one that
rewrote a column, it worked a later value back to one that a NOT VALID check refuses. The control writes neither row.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run


def main():
    cluster, wrong = Cluster(), []
    cluster.sql(
        "production",
        "CREATE TABLE invoices (account int, number int, payer text, PRIMARY KEY (account, number))",
        "CREATE TABLE payments (account int, payer text, invoice int, PRIMARY KEY (account, payer),"
        " FOREIGN KEY (account, invoice) REFERENCES invoices)",
        "CREATE TABLE prices (id int PRIMARY KEY, cents int)",
        "INSERT INTO invoices VALUES (1, 0, 'ann'), (1, 1, 'bob'), (1, 2, 'cy')",
        "INSERT INTO prices VALUES (1, -5)",
    )
    cluster.branch("check", "ALTER TABLE prices ADD CHECK (cents > 0) NOT VALID")
    cluster.merge("check")
    cluster.branch("parents", "ALTER TABLE invoices ALTER number TYPE int USING number + 1")
    cluster.merge("parents")
    cluster.branch("prices", "ALTER TABLE prices ALTER cents TYPE int USING cents + 100")
    cluster.merge("prices")
    if not CONTROL:
        cluster.sql(
            "production",
            "INSERT INTO payments SELECT account, payer, number FROM invoices WHERE payer = 'bob'",
            "INSERT INTO prices VALUES (2, 50)",
        )
    codes = [cluster.cli("merge", "revert", name) for name in ("parents", "prices")]
    print(codes)
    strayed = "SELECT p.payer, i.payer FROM payments p JOIN invoices i ON i.number = p.invoice WHERE i.payer <> p.payer"
    wrong += [f"the payment of {a} is now for the invoice of {b}" for a, b in cluster.sql("production", strayed)]
    wrong += [
        f"a later price is {c}"
        for (c,) in cluster.sql("production", "SELECT cents FROM prices WHERE id > 1 AND cents <= 0")
    ]
    if wrong:
        raise Bug("; ".join(wrong))
    cluster.sql("production", "DELETE FROM payments", "DELETE FROM prices WHERE id = 2")
    for name in ("parents", "prices"):
        cluster.must("merge", "revert", name)


run(main)
