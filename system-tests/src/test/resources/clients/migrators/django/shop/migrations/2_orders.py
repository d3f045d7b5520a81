from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("shop", "1_create")]
    operations = [
        migrations.CreateModel(
            "Order",
            [
                ("code", models.CharField(max_length=12, primary_key=True)),
                ("note", models.TextField(db_index=True)),
                ("count", models.PositiveIntegerField()),
                ("total", models.DecimalField(max_digits=10, decimal_places=2)),
                ("details", models.JSONField(null=True)),
            ],
            options={"db_table": "orders", "unique_together": {("code", "count")}},
        ),
        migrations.AddIndex("order", models.Index(fields=["-total", "count"], name="by_total")),
    ]
