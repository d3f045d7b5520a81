"""Django migrates a branch with its default settings, and RenameModel merges with its content type.

Trigger: one migration swaps the names of two models through a third. A later RenameModel fails with 0A000, since it
looks up a name that the first has changed. The control gives each rename a migration of its own.

Status: open, unchecked
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop

SWAP = ["RenameModel('Invoice', 'Spare')", "RenameModel('Client', 'Invoice')", "RenameModel('Spare', 'Client')"]


def main():
    shop = Shop(Cluster(shards=1))
    for number, operations in enumerate([[rename] for rename in SWAP] if CONTROL else [SWAP], 2):
        shop.migration(number, *operations)
    expect(shop.migrate_branch("swap"), "ok", "a swap of two models' names")


run(main)
