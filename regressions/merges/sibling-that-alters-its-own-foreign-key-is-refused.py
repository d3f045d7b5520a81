"""A branch that alters a foreign key of its own has undone nothing that it shares.

Trigger: two branches share migration 2, and the first merges with one more. The second adds a foreign key, and renames
that field in its next migration, for which Django drops the key and adds it again. The control's field is an integer.
Right: the second merges too.
Since 0.6.0 the later branch is told to run its migration on a new branch, in the control too.

Status: fixed
"""
import os

from lib import CONTROL, Cluster, expect, run
from shop import Shop
from stacks import expect_refusal

ADD = "AddField('%s', '%s', models.IntegerField(null=True))"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)
    folder = f"{cluster.dir}/project/shop/migrations"
    shop.migration(2, ADD % ("Invoice", "shared"))
    shop.migration(3, ADD % ("Client", "note"))
    os.rename(f"{folder}/m3.py", f"{folder}/m3_note.py")
    assert shop.migrate_branch("other") == "ok"
    os.remove(f"{folder}/m3_note.py")
    field = "IntegerField(null=True)" if CONTROL else "ForeignKey('shop.Client', models.CASCADE, null=True)"
    shop.migration(3, f"AddField('Invoice', 'client', models.{field})")
    shop.migration(4, "migrations.RenameField('Invoice', 'client', 'payer')")
    assert shop.migrate_branch("mine") == "ok"
    cluster.merge("other"), cluster.must("record-migrations", "other")
    expect_refusal(cluster, "mine", "run or undone migration shop m2")
    assert shop.migrate_branch("again") == "ok"
    cluster.merge("again")
    keys = cluster.sql("production", "SELECT conname FROM pg_constraint WHERE contype = 'f'")
    expect(len(keys), 0 if CONTROL else 1, f"the number of foreign keys, {keys}")


run(main)
