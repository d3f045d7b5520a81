"""Django's renames of different models do not conflict.

Trigger: the lower branch renames Invoice. The upper runs that migration, and one that renames Client. In the control
its second migration adds a field. Right: both merge, and production's content types have the new names.
Since 0.6.0 the later branch is told to run its migration on a new branch, in the control too.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop
from stacks import expect_refusal


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)
    shop.migration(2, "RenameModel('Invoice', 'Bill')")
    assert shop.migrate_branch("lower") == "ok"
    field = "AddField('Client', 'x', models.IntegerField(null=True))"
    shop.migration(3, field if CONTROL else "RenameModel('Client', 'Buyer')")
    assert shop.migrate_branch("upper") == "ok"
    cluster.merge("lower"), cluster.must("record-migrations", "lower")
    expect_refusal(cluster, "upper", "run or undone migration shop m2")
    assert shop.migrate_branch("again") == "ok"
    cluster.merge("again")
    models = cluster.sql("production", "SELECT model FROM django_content_type WHERE app_label = 'shop' ORDER BY 1")
    expect(models, [("bill",), ("client" if CONTROL else "buyer",)], "the content types")


run(main)
