"""Production has what the migrations that it lists did, or a command refuses.

Trigger: a branch exists, with no edits. Another merges and records Django's migration 3, which makes a column NOT NULL
and indexed. The feed gives the older branch that row of history, but not that schema. `migrate` there skips 3, and runs
4, which makes the column nullable, drops its index and adds another column. The first two change nothing on that branch.
Right: production allows NULL and has no index, or a command refuses. In the control the branch is rebased first.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop

PO = "migrations.AlterField('Invoice', 'po', models.IntegerField(%s))"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)

    def release(branch):
        for step in ["merge", "request"], ["merge", "approve"], ["merge", "apply"], ["record-migrations"]:
            code, answer = cluster.cli(*step, branch)
            if code == 3:
                return print("refused:", answer)
            assert code == 0, answer
        return True

    shop.migration(2, "AddField('Invoice', 'po', models.IntegerField(null=True))")
    assert shop.migrate_branch("column") == "ok" and release("column")
    cluster.branch("mine")
    shop.migration(3, PO % "db_index=True")
    assert shop.migrate_branch("strict") == "ok" and release("strict")
    cluster.must("branch", "wait", "mine")
    if CONTROL:
        cluster.must("branch", "rebase", "mine")
    shop.migration(4, PO % "null=True", "AddField('Invoice', 'note', models.TextField(null=True))")
    if shop.migrate("mine") == "ok" and release("mine"):
        print("listed:", cluster.sql("production", "SELECT name FROM django_migrations WHERE app = 'shop' ORDER BY 1"))
        got = cluster.sql(
            "production",
            "SELECT is_nullable, (SELECT count(*) FROM pg_indexes WHERE indexname LIKE 'shop_invoice_po%')"
            " FROM information_schema.columns WHERE column_name = 'po'",
        )
        expect(got, [("YES", 0)], "whether po is nullable, and its indexes")


run(main)
