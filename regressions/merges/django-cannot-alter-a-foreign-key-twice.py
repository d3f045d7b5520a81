"""Django's ordinary migrations run in a migration session.

Django drops a foreign key and adds it again whenever it alters or renames its field. That gave 0A000 once the branch had
added the key, or added it again. In the control each migration is merged before the next.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop

KEY = "models.ForeignKey('shop.client', on_delete=models.CASCADE, null=%s)"
MIGRATIONS = [
    "AddField('invoice', 'client', %s)" % (KEY % True),
    "migrations.RunSQL('UPDATE shop_invoice SET client_id = id')",
    "migrations.AlterField('invoice', 'client', %s)" % (KEY % False),
    "migrations.RenameField('invoice', 'client', 'buyer')",
]


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)
    cluster.sql("production", "INSERT INTO shop_client VALUES (1)", "INSERT INTO shop_invoice VALUES (1)")
    for number, migration in enumerate(MIGRATIONS, 2):
        shop.migration(number, migration)
        if CONTROL or migration is MIGRATIONS[-1]:
            expect(shop.migrate_branch(f"b{number}"), "ok", "migrate")
            cluster.merge(f"b{number}"), cluster.must("record-migrations", f"b{number}")
    expect(cluster.sql("production", "SELECT id, buyer_id FROM shop_invoice"), [(1, 1)], "the invoice")


run(main)
