"""A stacked branch may rename a model to which the shared migration has added a foreign key.

Trigger: the lower branch adds a foreign key from Invoice to Client. The upper runs that migration, and one that renames
Client, for which Django drops the key and adds it again. In the control the shared field is a plain integer.
Right: both merge, and production has one foreign key.
Since 0.6.0 the later branch is told to run its migration on a new branch, in the control too.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop
from stacks import expect_refusal


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)
    field = "IntegerField(null=True)" if CONTROL else "ForeignKey('shop.Client', models.CASCADE, null=True)"
    shop.migration(2, f"AddField('Invoice', 'client', models.{field})")
    assert shop.migrate_branch("lower") == "ok"
    shop.migration(3, "RenameModel('Client', 'Buyer')")
    assert shop.migrate_branch("upper") == "ok"
    cluster.merge("lower"), cluster.must("record-migrations", "lower")
    expect_refusal(cluster, "upper", "run or undone migration shop m2")
    assert shop.migrate_branch("again") == "ok"
    cluster.merge("again")
    keys = cluster.sql("production", "SELECT conname FROM pg_constraint WHERE contype = 'f'")
    expect(len(keys), 0 if CONTROL else 1, f"the number of foreign keys, {keys}")


run(main)
