"""Django works on a stacked branch after the lower has merged, and it is rebased.

Trigger: both branches run a migration that creates a model, so each inserts its content type. The lower is merged and
recorded, and the upper is rebased. Its next migration renames that model. The control makes the upper after the recording.
Right: the branch has one such content type, and the migration runs.
Since 0.6.0 it is also right to be told to run the migration on a new branch.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import CREATE, Shop
from stacks import or_a_new_branch


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)
    shop.migration(2, CREATE % "Fee")
    assert shop.migrate_branch("lower") == "ok"
    shop.migration(3, "AddField('Client', 'x', models.IntegerField(null=True))")
    assert CONTROL or shop.migrate_branch("upper") == "ok"
    cluster.merge("lower"), cluster.must("record-migrations", "lower")
    assert not CONTROL or shop.migrate_branch("upper") == "ok"
    cluster.must("branch", "rebase", "upper"), cluster.must("branch", "wait", "upper")
    print(cluster.sql("upper", "SELECT * FROM django_content_type WHERE model = 'fee'"))
    shop.migration(4, "RenameModel('Fee', 'Charge')")
    expect(shop.migrate("upper"), "ok", "the next migration")


run(or_a_new_branch(main))
