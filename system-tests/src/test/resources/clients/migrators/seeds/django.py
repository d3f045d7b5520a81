from django.db import migrations, models


def seed(apps, editor):
    plan, person = apps.get_model("shop", "plan"), apps.get_model("shop", "person")
    assert plan.objects.create(name="free").id == 1
    assert not plan.objects.get_or_create(name="free")[1]
    assert [row.id for row in plan.objects.bulk_create([plan(name="team"), plan(name="it's big")])] == [2, 3]
    # Django asks for each new id, which production has yet to draw, so these rows bring theirs.
    person.objects.create(id=-1, name="system", age=1)
    person.objects.bulk_create([person(id=-2, name="support", age=2)])


class Migration(migrations.Migration):
    dependencies = [("shop", "3_age")]
    operations = [
        migrations.CreateModel(
            "Plan",
            [("id", models.AutoField(primary_key=True)), ("name", models.CharField(max_length=40, db_index=True))],
            options={"db_table": "plans"},
        ),
        migrations.RunPython(seed),
    ]
