"""A Django project whose migrations a script writes."""
import os
import subprocess
import sys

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


class Shop:
    """Starts with its first migration, of Invoice and Client, merged and recorded on production."""

    def __init__(self, cluster):
        self._cluster, self._folder = cluster, f"{cluster.dir}/project"
        os.makedirs(f"{self._folder}/shop/migrations")
        self._write("settings.py", SETTINGS)
        for name in "__init__", "models", "migrations/__init__":
            self._write(f"shop/{name}.py", "")
        self.migration(1, CREATE % "Invoice", CREATE % "Client")
        assert self.migrate_branch("first") == "ok"
        cluster.merge("first"), cluster.must("record-migrations", "first")
        assert self._migrate(cluster.url()) == "ok"

    def migration(self, number, *operations):
        before = [("shop", f"m{number - 1}")] if number > 1 else []
        self._write(f"shop/migrations/m{number}.py", MIGRATION % (before, ", ".join(operations)))

    def migrate_branch(self, name):
        """Migrates a new branch, and returns "ok" or the error."""
        self._cluster.branch(name)
        return self.migrate(name)

    def migrate(self, name):
        return self._migrate(self._cluster.must("url", name, "--migration")["url"])

    def start(self, program, *arguments):
        """Starts Python code with production's settings. Its input ends when the script does."""
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        env = self._environment(self._cluster.url())
        return subprocess.Popen([sys.executable, "-Bc", program, *arguments], env=env, text=True, **pipes)

    def _environment(self, url):
        return {**os.environ, "DATABASE_URL": url, "DJANGO_SETTINGS_MODULE": "settings", "PYTHONPATH": self._folder}

    def _migrate(self, url):
        env = self._environment(url)
        done = subprocess.run([sys.executable, "-Bm", "django", "migrate"], env=env, capture_output=True, text=True)
        return [line for line in done.stderr.splitlines() if "Error: " in line][-1] if done.returncode else "ok"

    def _write(self, name, text):
        with open(f"{self._folder}/{name}", "w") as file:
            file.write(text)
