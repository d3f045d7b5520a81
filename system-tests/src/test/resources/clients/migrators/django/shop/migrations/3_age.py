from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("shop", "2_orders")]
    operations = [
        migrations.AddField("person", "age", models.IntegerField(default=7)),
        migrations.AlterField("person", "name", models.TextField(db_index=True)),
        migrations.RenameField("person", "updated_at", "changed_at"),
        # Django looks these up in the catalogs, to learn the names of what it must drop.
        migrations.AlterField("order", "note", models.TextField()),
        migrations.AlterField("order", "count", models.IntegerField()),
        migrations.AlterUniqueTogether("order", {("code", "total")}),
    ]
