"""Django migrates a branch with its default settings, and RenameModel merges with its content type.

Only one RenameModel does. A second, of another model, fails with 0A000, in the same migration or in a later one on the
same branch. 0.4.0 ran both. On the ordinary URL the request is refused, so such a migration has no way to production.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop

FIRST = "RenameModel('Invoice', 'Bill')"
SECOND = "AddField('Client', 'age', models.IntegerField(null=True))" if CONTROL else "RenameModel('Client', 'Customer')"


def main():
    shop = Shop(Cluster())
    shop.migration(2, FIRST, SECOND)
    together = shop.migrate_branch("together")
    shop.migration(2, FIRST), shop.migration(3, SECOND)
    apart = shop.migrate_branch("apart")
    expect((together, apart), ("ok", "ok"), "two renames in one migration, and in two")


run(main)
