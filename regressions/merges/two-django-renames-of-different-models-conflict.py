"""Two Django branches that rename different models do not conflict. On 0.4.0 both merged.

Each RenameModel is now also an UPDATE of django_content_type.model, which conflicts with any other of that column.

Status: fixed
"""
import os

from lib import CONTROL, Cluster, expect, run
from shop import Shop


def main():
    cluster = Cluster()
    shop = Shop(cluster)
    shop.migration(2, "RenameModel('Invoice', 'Bill')")
    assert shop.migrate_branch("bills") == "ok"
    other = "AddField('Client', 'x', models.IntegerField(null=True))" if CONTROL else "RenameModel('Client', 'Buyer')"
    shop.migration(2, other)
    project = f"{cluster.dir}/project/shop/migrations"
    os.rename(f"{project}/m2.py", f"{project}/m2_other.py")
    assert shop.migrate_branch("buyers") == "ok"
    cluster.merge("bills"), cluster.must("record-migrations", "bills")
    code, answer = cluster.cli("merge", "request", "buyers")
    expect(answer["conflicts"] or answer if code else [], [], "conflicts of the second branch")
    cluster.merge("buyers"), cluster.must("record-migrations", "buyers")
    models = cluster.sql("production", "SELECT model FROM django_content_type WHERE app_label = 'shop' ORDER BY 1")
    expect(models, [("bill",), ("client" if CONTROL else "buyer",)], "the content types")


run(main)
