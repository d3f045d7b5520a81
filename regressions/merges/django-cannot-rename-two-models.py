"""Django migrates a branch with its default settings, and RenameModel merges with its content type.

Only one RenameModel does. A second, of another model, fails with 0A000, in the same migration or in a later one on the
same branch. 0.4.0 ran both. On the ordinary URL the request is refused, so such a migration has no way to production.

Status: fixed
"""
import os
import subprocess
import sys

from lib import CONTROL, Cluster, expect, run

SETTINGS = """
import os, psycopg2.extensions
given = psycopg2.extensions.parse_dsn(os.environ["DATABASE_URL"])
SECRET_KEY, INSTALLED_APPS = "x", ["django.contrib.contenttypes", "shop"]
DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": given.pop("dbname"), "OPTIONS": given}}
"""
MIGRATION = """
from django.db import migrations, models
from django.db.migrations import AddField, CreateModel, RenameModel

class Migration(migrations.Migration):
    dependencies = %r
    operations = [%s]
"""
CREATE = "CreateModel('%s', [('id', models.AutoField(primary_key=True))])"
FIRST = "RenameModel('Invoice', 'Bill')"
SECOND = "AddField('Client', 'age', models.IntegerField(null=True))" if CONTROL else "RenameModel('Client', 'Customer')"


def main():
    cluster = Cluster()
    project = f"{cluster.dir}/project"
    os.makedirs(f"{project}/shop/migrations")

    def write(name, text=""):
        with open(f"{project}/{name}", "w") as file:
            file.write(text)

    def migration(number, *operations):
        before = [("shop", f"m{number - 1}")] if number > 1 else []
        write(f"shop/migrations/m{number}.py", MIGRATION % (before, ", ".join(operations)))

    def migrate(url):
        env = {**os.environ, "DATABASE_URL": url, "DJANGO_SETTINGS_MODULE": "settings", "PYTHONPATH": project}
        done = subprocess.run([sys.executable, "-Bm", "django", "migrate"], env=env, capture_output=True, text=True)
        return [line for line in done.stderr.splitlines() if "Error: " in line][-1] if done.returncode else "ok"

    def migrate_branch(name):
        cluster.branch(name)
        return migrate(cluster.must("url", name, "--migration")["url"])

    write("settings.py", SETTINGS), write("shop/__init__.py"), write("shop/models.py")
    write("shop/migrations/__init__.py")
    migration(1, CREATE % "Invoice", CREATE % "Client")
    assert migrate_branch("first") == "ok"
    cluster.merge("first"), cluster.must("record-migrations", "first")
    assert migrate(cluster.url()) == "ok"

    migration(2, FIRST, SECOND)
    together = migrate_branch("together")
    migration(2, FIRST), migration(3, SECOND)
    apart = migrate_branch("apart")
    expect((together, apart), ("ok", "ok"), "two renames in one migration, and in two")


run(main)
