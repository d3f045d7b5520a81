"""Django migrates a branch with its default settings, and RenameModel merges with its content type.

Trigger: one migration swaps the names of two models through a third. A later RenameModel failed with 0A000, since it
looks up a name that the first has changed. The control gives each rename a migration of its own.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop

SWAP = ["RenameModel('Invoice', 'Spare')", "RenameModel('Client', 'Invoice')", "RenameModel('Spare', 'Client')"]
TYPES = "SELECT id FROM django_content_type WHERE app_label = 'shop' ORDER BY model DESC"


def main():
    cluster = Cluster(shards=1)
    shop = Shop(cluster)
    cluster.sql("production", "INSERT INTO shop_invoice VALUES (7)")
    invoice, client = cluster.sql("production", TYPES)
    for number, operations in enumerate([[rename] for rename in SWAP] if CONTROL else [SWAP], 2):
        shop.migration(number, *operations)
    expect(shop.migrate_branch("swap"), "ok", "a swap of two models' names")
    cluster.merge("swap")
    expect(cluster.sql("production", TYPES), [client, invoice], "production's content types")
    expect(cluster.sql("production", "SELECT id FROM shop_client"), [(7,)], "the row that was an invoice")


run(main)
