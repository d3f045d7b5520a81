"""A branch is not refused because a sibling took back an edit that they never shared.

Trigger: two branches share migration 2, which adds a field. One then adds a field of its own and removes it again, and
merges. The other has only added a field to another model. In the control the first keeps its field.
Right: the other merges too.
Since 0.6.0 the later branch is told to run its migration on a new branch, in the control too.

Status: fixed
"""
import os

from lib import CONTROL, Cluster, run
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
    assert shop.migrate_branch("innocent") == "ok"
    os.remove(f"{folder}/m3_note.py")
    shop.migration(3, ADD % ("Invoice", "trial"))
    shop.migration(4, ADD % ("Invoice", "more") if CONTROL else "migrations.RemoveField('Invoice', 'trial')")
    assert shop.migrate_branch("other") == "ok"
    cluster.merge("other"), cluster.must("record-migrations", "other")
    expect_refusal(cluster, "innocent", "run or undone migration shop m2")


run(main)
