from django.db import migrations, models
from django.db.models import F


def fill(apps, editor):
    apps.get_model("shop", "person").objects.filter(name__startswith="A").update(score=F("score") * 10)


class Migration(migrations.Migration):
    dependencies = [("shop", "2_orders")]
    operations = [
        migrations.AddField("person", "score", models.IntegerField(null=True)),
        migrations.RunSQL("UPDATE people SET score = length(name)"),
        migrations.RunPython(fill),
        migrations.AlterField("person", "score", models.IntegerField(default=0)),
    ]
