"""A Django migration that PostgreSQL and 0.4.0 run must run in a migration session, or be refused with 0A000.

DeleteModel leaves the model's content type. A later RenameModel to that name expects 23505 from its UPDATE, inside a
savepoint, and goes on. Here the UPDATE reports one row, and the 23505 comes at COMMIT, so the migration can never run.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop


def main():
    cluster = Cluster()
    shop = Shop(cluster)
    shop.migration(2, "migrations.DeleteModel('Client')")
    assert shop.migrate_branch("second") == "ok"
    cluster.merge("second"), cluster.must("record-migrations", "second")

    name = "Bill" if CONTROL else "Client"
    shop.migration(3, f"RenameModel('Invoice', '{name}')")
    expect(shop.migrate_branch("third"), "ok", "migrate on the branch")
    cluster.merge("third"), cluster.must("record-migrations", "third")
    expect(cluster.sql("production", f"SELECT count(*) FROM shop_{name}"), [(0,)], "the renamed table")


run(main)
