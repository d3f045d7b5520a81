"""Two versions of a Django application run side by side across a merge with --overlap, and through a failover.

The migration renames a table and a field, and fills a new field. No statement of either version may fail, and every
value must be right. This holds a promise, and was no bug. The control leaves the failover out.

Status: fixed, checked
"""
import json
from pathlib import Path

from lib import CONTROL, Bug, Cluster, expect, run, until
from shop import Shop

# It works in rounds until its input ends, and then prints what its rows must hold. An error ends it.
APPLICATION = """
import json, random, select, sys
import django
django.setup()
from django.db import models
from django.db.models import F

version, progress = sys.argv[1:]
if version == "old":
    class Invoice(models.Model):
        id, dollars, memo = models.AutoField(primary_key=True), models.IntegerField(), models.TextField()
        class Meta: app_label = "shop"
    rows, text = Invoice.objects, "memo"
    def values(dollars): return {"dollars": dollars, "memo": f"old {dollars}"}
    tally = {"dollars": F("dollars") + 1}
else:
    class Invoice(models.Model):
        id, dollars, note = models.AutoField(primary_key=True), models.IntegerField(), models.TextField()
        cents = models.BigIntegerField()
        class Meta: app_label, db_table = "shop", "shop_bill"
    rows, text = Invoice.objects, "note"
    def values(dollars): return {"dollars": dollars, "note": f"new {dollars}", "cents": dollars * 100 + 7}
    tally = {"dollars": F("dollars") + 1, "cents": (F("dollars") + 1) * 100}

mine, rounds = {}, 0
while not select.select([sys.stdin], [], [], 0.05)[0]:
    given = values(random.randrange(1000))
    mine[rows.create(**given).id] = given
    row, given = rows.get(id=random.choice(list(mine))), values(random.randrange(1000))
    vars(row).update(given)
    row.save()
    mine[row.id] = given
    if len(mine) > 40:
        gone = random.choice(list(mine))
        rows.get(id=gone).delete()
        del mine[gone]
    assert rows.filter(**{text: "tally"}).update(**tally) == 1
    found = {row.pop("id"): row for row in rows.filter(**{text + "__startswith": version}).values()}
    assert found == mine, (found, mine)
    if version == "new":
        stale = list(rows.exclude(note__startswith="new").exclude(cents=F("dollars") * 100).values())
        assert not stale, stale
    rounds += 1
    with open(progress, "a") as file:
        file.write(".")
print(json.dumps({"rounds": rounds, "rows": [[id, row["dollars"]] for id, row in mine.items()]}))
"""


class Version:
    def __init__(self, cluster, shop, name):
        self.name, self._progress = name, Path(cluster.dir, f"{name}.progress")
        self._progress.touch()
        self._process = shop.start(APPLICATION, name, self._progress)

    def _rounds(self):
        if self._process.poll() is not None:
            raise Bug(f"the {self.name} code failed: {self._process.stderr.read()[-1000:]}")
        return self._progress.stat().st_size

    def works(self):
        goal = self._rounds() + 20
        until(lambda: self._rounds() >= goal, 180, f"the {self.name} code is stuck")

    def stop(self):
        """Gives how often it raised the tally, and its rows."""
        output, errors = self._process.communicate(timeout=180)
        expect(self._process.returncode and errors[-1000:], 0, f"the {self.name} code's end")
        report, extra = json.loads(output), 7 if self.name == "new" else 0
        return report["rounds"], [(id, d, f"{self.name} {d}", d * 100 + extra) for id, d in report["rows"]]


def main():
    cluster = Cluster(replicas=3)
    shop = Shop(cluster)
    shop.migration(
        2,
        "AddField('Invoice', 'dollars', models.IntegerField(default=0))",
        "AddField('Invoice', 'memo', models.TextField(default=''))",
    )
    assert shop.migrate_branch("old") == "ok"
    cluster.merge("old")
    [(tally,)] = cluster.sql("production", "INSERT INTO shop_invoice (dollars, memo) VALUES (0, 'tally') RETURNING id")
    old = Version(cluster, shop, "old")
    old.works()

    shop.migration(
        3,
        "migrations.AlterModelTable('Invoice', 'shop_bill')",
        "migrations.RenameField('Invoice', 'memo', 'note')",
        "AddField('Invoice', 'cents', models.BigIntegerField(null=True))",
        "migrations.RunPython(lambda apps, _: apps.get_model('shop', 'Invoice').objects"
        ".update(cents=models.F('dollars') * 100))",
        "migrations.AlterField('Invoice', 'cents', models.BigIntegerField())",
    )
    expect(shop.migrate_branch("new"), "ok", "the migration")
    expect(cluster.must("merge", "request", "new", "--overlap")["statements"], [], "the statements that it harms")
    cluster.must("merge", "approve", "new")
    expect(cluster.must("merge", "apply", "new")["overlapping"], True, "the merge overlaps")
    new = Version(cluster, shop, "new")
    new.works(), old.works()

    if not CONTROL:
        for leader in cluster.leader("production"), cluster.leader("control"):
            cluster.kill(leader)
    old.works(), new.works()

    old_rounds, old_rows = old.stop()
    # Without the option it would first wait for a minute of silence from the old code.
    cluster.must("merge", "finish", "new", "--allow-breaking")
    new.works()
    new_rounds, new_rows = new.stop()
    rounds = old_rounds + new_rounds
    expect(
        cluster.sql("production", "SELECT id, dollars, note, cents FROM shop_bill ORDER BY id"),
        sorted([(tally, rounds, "tally", rounds * 100), *old_rows, *new_rows]),
        "the rows",
    )


run(main)
