"""Django works on a stacked branch after the lower has merged, and it is rebased.

Trigger: both branches run a migration that creates a model, so each inserts its content type. The lower is merged and
recorded, and the upper is rebased. Its next migration renames that model. The control makes the upper after the recording.
Right: the branch has one such content type, and the migration runs.
Since 0.6.0 the upper branch is told to run its migration on a new branch, as the control does.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import CREATE, Shop
from stacks import expect_refusal


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)
    shop.migration(2, CREATE % "Fee")
    assert shop.migrate_branch("lower") == "ok"
    shop.migration(3, "AddField('Client', 'x', models.IntegerField(null=True))")
    assert CONTROL or shop.migrate_branch("upper") == "ok"
    cluster.merge("lower"), cluster.must("record-migrations", "lower")
    if not CONTROL:
        expect_refusal(cluster, "upper", "run or undone migration shop m2")
    assert shop.migrate_branch("again") == "ok"
    cluster.must("branch", "rebase", "again"), cluster.must("branch", "wait", "again")
    expect(cluster.sql("again", "SELECT count(*) FROM django_content_type WHERE model = 'fee'"), [(1,)], "its types")
    shop.migration(4, "RenameModel('Fee', 'Charge')")
    expect(shop.migrate("again"), "ok", "the next migration")


run(main)
