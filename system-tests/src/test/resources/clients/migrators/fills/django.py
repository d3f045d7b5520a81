from django.db import migrations


def fill(apps, editor):
    for person in apps.get_model("shop", "person").objects.all():
        person.age = 36
        person.save()


class Migration(migrations.Migration):
    dependencies = [("shop", "3_age")]
    operations = [migrations.RunPython(fill)]
