"""Django's renames of different models do not conflict.

Trigger: the lower branch renames Invoice. The upper runs that migration, and one that renames Client. In the control
its second migration adds a field. Right: both merge, and production's content types have the new names.
Since 0.6.0 it is also right to be told to run the migration on a new branch.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop
from stacks import or_a_new_branch


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)
    shop.migration(2, "RenameModel('Invoice', 'Bill')")
    assert shop.migrate_branch("lower") == "ok"
    field = "AddField('Client', 'x', models.IntegerField(null=True))"
    shop.migration(3, field if CONTROL else "RenameModel('Client', 'Buyer')")
    assert shop.migrate_branch("upper") == "ok"
    cluster.merge("lower"), cluster.must("record-migrations", "lower")
    code, answer = cluster.cli("merge", "request", "upper")
    expect([each["reason"] for each in answer["conflicts"]] or answer if code else [], [], "the upper's conflicts")
    cluster.merge("upper"), cluster.must("record-migrations", "upper")
    models = cluster.sql("production", "SELECT model FROM django_content_type WHERE app_label = 'shop' ORDER BY 1")
    expect(models, [("bill",), ("client" if CONTROL else "buyer",)], "the content types")


run(or_a_new_branch(main))
