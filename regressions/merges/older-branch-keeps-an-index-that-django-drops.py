"""Production has what the migrations that it lists did, or a command refuses.

Trigger: a branch exists, and another merges and records Django's migration 3, which adds an index. Migration 4 takes it
away. On the older branch Django skips 3, finds no index, and sends no statement for it.
Right: production has no index, or a command refuses. In the control the branch is rebased first.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop

PO = "migrations.AlterField('Invoice', 'po', models.IntegerField(null=True, db_index=%s))"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)

    def release(branch):
        cluster.merge(branch), cluster.must("record-migrations", branch)

    shop.migration(2, "AddField('Invoice', 'po', models.IntegerField(null=True))")
    assert shop.migrate_branch("column") == "ok"
    release("column")
    cluster.branch("older")
    shop.migration(3, PO % True)
    assert shop.migrate_branch("index") == "ok"
    release("index")
    cluster.must("branch", "rebase" if CONTROL else "wait", "older")
    shop.migration(4, PO % False, "AddField('Invoice', 'note', models.TextField(null=True))")
    if shop.migrate("older") == "ok" and cluster.cli("merge", "request", "older")[0] != 3:
        release("older")
        kept = cluster.sql("production", "SELECT indexname FROM pg_indexes WHERE indexname LIKE 'shop_invoice_po%'")
        expect(kept, [], "the index that migration 4 dropped")


run(main)
