"""A serial column's sequence changes its name with its table. So after a table is renamed away and made anew, nextval by the old name gives its values again.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, Postgres, rows, run

TABLE = "CREATE TABLE invoices (id serial PRIMARY KEY, cents int)"
INSERT = "INSERT INTO invoices VALUES (nextval('invoices_id_seq'), 100) RETURNING id"
CHANGES = ["ALTER TABLE invoices ADD tax int"] if CONTROL else ["ALTER TABLE invoices RENAME TO invoices_2026", TABLE]


def numbers(connection, migrate):
    before = rows(connection, TABLE, INSERT) + rows(connection, INSERT)
    migrate()
    return [number for (number,) in before + rows(connection, INSERT)]


def main():
    cluster, postgres = Cluster(), Postgres()
    got = numbers(cluster.connect(), lambda: (cluster.branch("b", *CHANGES), cluster.merge("b")))
    right = numbers(postgres.connect(), lambda: rows(postgres.connect(), *CHANGES))
    if len(set(got)) < len(got):
        raise Bug(f"nextval('invoices_id_seq') gave {got}, PostgreSQL gives {right}")


run(main)
