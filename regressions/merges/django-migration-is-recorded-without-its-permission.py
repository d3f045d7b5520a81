"""In a migration session, a write that cannot merge fails with 0A000, so that no migration is recorded without its rows.

A Django data migration that creates a custom permission passes, merges and is recorded, all with exit 0. Production never
gets the permission, not even from the documented `migrate` there. The control runs that migration on production.

Status: fixed
"""
import os
import subprocess
import sys

from lib import CONTROL, Cluster, expect, run

SETTINGS = """
import os, psycopg2.extensions
given = psycopg2.extensions.parse_dsn(os.environ["DATABASE_URL"])
given["options"] = given.get("options", "") + " -c anabranch.placement=single"
SECRET_KEY, INSTALLED_APPS = "x", ["django.contrib.contenttypes", "django.contrib.auth", "shop"]
DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": given.pop("dbname"), "OPTIONS": given}}
"""
MIGRATION = """
from django.db import migrations, models
from django.db.migrations import CreateModel

class Migration(migrations.Migration):
    dependencies = %r
    operations = [%s]
"""
CREATE = "CreateModel('%s', [('id', models.AutoField(primary_key=True))])"
GRANT = """migrations.RunPython(lambda apps, _: apps.get_model("auth", "Permission").objects.create(
    codename="refund", name="Can refund", content_type=apps.get_model("contenttypes", "ContentType").objects.first()
))"""


def main():
    cluster = Cluster()
    project = f"{cluster.dir}/project"
    os.makedirs(f"{project}/shop/migrations")

    def write(name, text=""):
        with open(f"{project}/{name}", "w") as file:
            file.write(text)

    def migration(number, *operations):
        before = [("shop", f"m{number - 1}")] if number > 1 else [("auth", "0011_update_proxy_permissions")]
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
    migration(1, CREATE % "Invoice")
    assert migrate_branch("first") == "ok"
    cluster.merge("first"), cluster.must("record-migrations", "first")
    assert migrate(cluster.url()) == "ok"

    migration(2, GRANT), migration(3, CREATE % "Refund")
    if not CONTROL:
        if migrate_branch("second") != "ok":
            return
        for step in ["merge", "request"], ["merge", "approve"], ["merge", "apply"], ["record-migrations"]:
            if cluster.cli(*step, "second")[0] == 3:
                return
    assert migrate(cluster.url()) == "ok"
    found = cluster.sql("production", "SELECT name FROM auth_permission WHERE codename = 'refund'")
    expect(found, [("Can refund",)], "the permission in production, where no migration is pending")


run(main)
