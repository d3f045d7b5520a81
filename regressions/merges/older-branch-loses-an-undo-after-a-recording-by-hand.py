"""Production has what the migrations that it lists did, or a command refuses.

Trigger: a branch exists, with no edits. Another merges Django's migration 3, which makes a column NOT NULL, and that is
recorded by hand, as `migrate --fake` does. `migrate` on the older branch skips 3, and runs 4, which makes the column
nullable and adds another. Right: production allows NULL, or a command refuses. The control uses `record-migrations`.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop

PO = "migrations.AlterField('Invoice', 'po', models.IntegerField(%s))"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)
    shop.migration(2, "AddField('Invoice', 'po', models.IntegerField(null=True))")
    assert shop.migrate_branch("column") == "ok"
    cluster.merge("column"), cluster.must("record-migrations", "column")
    cluster.branch("mine")
    shop.migration(3, PO % "")
    assert shop.migrate_branch("strict") == "ok"
    cluster.merge("strict")
    if CONTROL:
        cluster.must("record-migrations", "strict")
    else:
        cluster.sql("production", "INSERT INTO django_migrations (app, name, applied) VALUES ('shop', 'm3', now())")
    cluster.must("branch", "wait", "mine")
    shop.migration(4, PO % "null=True", "AddField('Invoice', 'note', models.TextField(null=True))")
    if (answer := shop._migrate(cluster.must("url", "mine", "--migration")["url"])) != "ok":
        return print("refused:", answer)
    for step in ["merge", "request"], ["merge", "approve"], ["merge", "apply"], ["record-migrations"]:
        code, answer = cluster.cli(*step, "mine")
        if code == 3:
            return print("refused:", answer)
        assert code == 0, answer
    got = cluster.sql("production", "SELECT is_nullable FROM information_schema.columns WHERE column_name = 'po'")
    expect(got, [("YES",)], "whether po is nullable")


run(main)
