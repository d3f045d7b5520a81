"""A stacked branch's shared rename of a model is not left out once production has rolled it back.

Trigger: the models have a `db_table`, so RenameModel only updates the content type. The lower branch renames Invoice
to Bill, and the upper runs that and renames Client too. The lower merges. A third branch migrates back to m1, and
merges. In the control there is no third branch.
Right: the upper is refused, or production gets both of its names.

Status: fixed
"""
import os
import subprocess
import sys

from lib import CONTROL, Cluster, expect, run
from shop import Shop


def main():
    cluster = Cluster(shards=1, memory="512MB")
    shop = Shop(cluster)

    def land(name):
        cluster.merge(name), cluster.must("record-migrations", name)

    shop.migration(
        2, "migrations.AlterModelTable('Invoice', 'invoices')", "migrations.AlterModelTable('Client', 'clients')"
    )
    assert shop.migrate_branch("tables") == "ok"
    land("tables")
    shop.migration(3, "RenameModel('Invoice', 'Bill')")
    assert shop.migrate_branch("lower") == "ok"
    shop.migration(4, "RenameModel('Client', 'Buyer')")
    assert shop.migrate_branch("upper") == "ok"
    land("lower")
    if not CONTROL:
        cluster.branch("back")
        url = cluster.must("url", "back", "--migration")["url"]
        env = {
            **os.environ,
            "DATABASE_URL": url,
            "DJANGO_SETTINGS_MODULE": "settings",
            "PYTHONPATH": f"{cluster.dir}/project",
        }
        subprocess.run(
            [sys.executable, "-Bm", "django", "migrate", "shop", "m2"], env=env, check=True, capture_output=True
        )
        land("back")
    code, answer = cluster.cli("merge", "request", "upper")
    if code == 3 and not CONTROL:
        return print("refused:", answer["message"])
    cluster.merge("upper")
    print("the recording:", cluster.cli("record-migrations", "upper"))
    names = cluster.sql("production", "SELECT model FROM django_content_type WHERE app_label = 'shop' ORDER BY id")
    expect(names, [("bill",), ("buyer",)], "production's content types")


run(main)
