"""A branch made between a merge and its recording does not merge those migrations a second time.

Trigger: a branch removes a field and adds it again, and merges. A new branch migrates before that is recorded.
The control records it first. Right: production keeps what was written to the new field.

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
    shop.migration(3, "migrations.RemoveField('Invoice', 'v')")
    shop.migration(4, "AddField('Invoice', 'v', models.IntegerField(null=True, db_index=True))")
    assert shop.migrate_branch("lower") == "ok"
    cluster.merge("lower")
    cluster.sql("production", "INSERT INTO shop_invoice (v) VALUES (7)")
    if CONTROL:
        cluster.must("record-migrations", "lower")
    shop.migration(5, ADD % ("Client", "x"))
    answer = shop.migrate_branch("upper")
    print("step migrate:", answer)
    print("step record lower:", cluster.cli("record-migrations", "lower")[0])
    code, answer = cluster.cli("merge", "request", "upper")
    print("step request:", code, str(answer)[:900])
    name = "upper"
    if code and "on a new branch" in str(answer):
        name = "again"
        assert shop.migrate_branch(name) == "ok"
    cluster.merge(name), cluster.must("record-migrations", name)
    expect(cluster.sql("production", "SELECT v FROM shop_invoice"), [(7,)], "production's value")
    expect(cluster.sql("production", "SELECT count(x) FROM shop_client"), [(0,)], "the later migration's column")


run(main)
