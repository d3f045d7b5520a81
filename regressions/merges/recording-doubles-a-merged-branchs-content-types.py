"""A merged branch lives on, and `record-migrations` lets production's rows take the place of the branch's own.

It does so only for the history. The content types that it gives production come back through the feed beside the
branch's own, so Django finds two, and the branch's next RenameModel fails with MultipleObjectsReturned.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import CREATE, Shop


def main():
    cluster = Cluster()
    shop = Shop(cluster)
    shop.migration(2, CREATE % "Order")
    assert shop.migrate_branch("dev") == "ok"
    cluster.merge("dev")
    if not CONTROL:
        cluster.must("record-migrations", "dev")
    cluster.must("branch", "wait", "dev")
    count = cluster.sql("dev", "SELECT count(*) FROM django_content_type WHERE model = 'order'")
    expect(count, [(1,)], "content types of Order on the merged branch")


run(main)
