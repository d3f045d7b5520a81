from django.db import migrations, models


class Migration(migrations.Migration):
    initial = True
    operations = [
        migrations.CreateModel(
            "Person",
            [
                ("id", models.BigAutoField(primary_key=True)),
                ("name", models.CharField(max_length=40, db_index=True)),
                ("updated_at", models.DateTimeField(null=True)),
            ],
            options={"db_table": "people"},
        ),
    ]
