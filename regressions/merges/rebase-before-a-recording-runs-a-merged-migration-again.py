"""Between a merge and its recording, a stacked branch is not sent to run the merged migrations a second time.

Trigger: the lower branch removes a field and adds it again with an index, and merges. Before it is recorded, an older
branch migrates, is refused, and does as it is told. The control records the lower branch first.
Right: production keeps what was written to the new field.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from shop import Shop

ADD = "AddField('%s', '%s', models.IntegerField(null=True))"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)
    shop.migration(2, "AddField('Invoice', 'v', models.TextField(null=True))")
    assert shop.migrate_branch("base") == "ok"
    cluster.merge("base"), cluster.must("record-migrations", "base")
    cluster.branch("upper")
    shop.migration(3, "migrations.RemoveField('Invoice', 'v')")
    shop.migration(4, "AddField('Invoice', 'v', models.IntegerField(null=True, db_index=True))")
    assert shop.migrate_branch("lower") == "ok"
    cluster.merge("lower")
    cluster.sql("production", "INSERT INTO shop_invoice (v) VALUES (7)")
    if CONTROL:
        cluster.must("record-migrations", "lower"), cluster.cli("branch", "wait", "upper")
    shop.migration(5, ADD % ("Client", "x"))
    answer = shop.migrate("upper")
    print("step migrate:", answer)
    if "record-migrations lower" in answer:
        cluster.must("record-migrations", "lower"), cluster.must("branch", "wait", "upper")
    if "branch rebase" in answer:
        cluster.must("branch", "rebase", "upper")
        print("step migrate again:", shop.migrate("upper"))
    print("step record lower:", cluster.cli("record-migrations", "lower")[0])
    code, answer = cluster.cli("merge", "request", "upper")
    print("step request:", code, str(answer)[:900])
    if not code:
        cluster.merge("upper")
        print("step record upper:", cluster.cli("record-migrations", "upper")[0])
    expect(cluster.sql("production", "SELECT v FROM shop_invoice"), [(7,)], "production's value")


run(main)
