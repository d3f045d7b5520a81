"""Django's RenameModel also renames the model's row in django_content_type. That write stays on the branch without a word, and the migration is recorded.

Status: fixed
"""
import os
import subprocess
import sys

from lib import CONTROL, Cluster, Postgres, expect, run

SETTINGS = """
import os, psycopg2.extensions
given = psycopg2.extensions.parse_dsn(os.environ["DATABASE_URL"])
SECRET_KEY, DEFAULT_AUTO_FIELD = "x", "django.db.models.AutoField"
INSTALLED_APPS = ["django.contrib.contenttypes", "shop"]
DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": given.pop("dbname"), "OPTIONS": given}}
"""
MODELS = """
from django.contrib.contenttypes.fields import GenericForeignKey, GenericRelation
from django.db import models

class Note(models.Model):
    text = models.TextField()
    content_type = models.ForeignKey("contenttypes.ContentType", models.CASCADE, db_constraint=False)
    object_id = models.IntegerField()
    about = GenericForeignKey()

class %s(models.Model):
    notes = GenericRelation(Note)
"""
SECOND = """
from django.db import migrations

class Migration(migrations.Migration):
    dependencies = [("shop", "0001_initial")]
    operations = [migrations.%s]
"""
NEW = "Invoice" if CONTROL else "Bill"
OPERATION = "RunSQL('ALTER TABLE shop_invoice ADD tax int')" if CONTROL else "RenameModel('Invoice', 'Bill')"


def main():
    cluster, postgres = Cluster(), Postgres()
    project = f"{cluster.dir}/project"
    os.makedirs(f"{project}/shop")

    def write(name, text):
        with open(f"{project}/{name}", "w") as file:
            file.write(text)

    def django(url, *words):
        env = {**os.environ, "DATABASE_URL": url, "DJANGO_SETTINGS_MODULE": "settings", "PYTHONPATH": project}
        command = [sys.executable, "-B", "-m", "django", *words]
        return subprocess.run(command, env=env, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def release(name):
        django(postgres.url, "migrate")
        cluster.branch(name)
        django(cluster.must("url", name, "--migration")["url"], "migrate")
        for step in ["merge", "request"], ["merge", "approve"], ["merge", "apply"], ["record-migrations"]:
            code, answer = cluster.cli(*step, name)
            if code == 3 and "django_content_type" in str(answer):
                return False  # It says which rows would stay behind.
            assert code == 0, answer
        return True

    write("settings.py", SETTINGS), write("shop/__init__.py", ""), write("shop/models.py", MODELS % "Invoice")
    django(postgres.url, "makemigrations", "shop")
    assert release("first")
    for url in cluster.url(), postgres.url:
        django(url, "shell", "-c", "from shop.models import *; Invoice.objects.create().notes.create(text='disputed')")

    write("shop/models.py", MODELS % NEW), write("shop/migrations/0002_second.py", SECOND % OPERATION)
    if release("second"):
        print("migrate on production:", django(cluster.url(), "migrate").splitlines()[3].strip())
        ask = f"from shop.models import *; print([note.text for note in {NEW}.objects.get().notes.all()])"
        got, right = (django(url, "shell", "-c", ask) for url in (cluster.url(), postgres.url))
        expect(got, right, "the invoice's notes in production")


run(main)
