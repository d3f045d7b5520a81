"""PostgreSQL refuses the dump of a table with a column `xmin`, or with a generated column that casts an array to text.

Right: every table that was accepted loads. The control has another name, and casts a number.

Status: open, unchecked
"""
import subprocess

from lib import CONTROL, Cluster, Postgres, expect, rows, run

COLUMNS = {
    "boxes": f"{'x_min' if CONTROL else 'xmin'} int",
    "lists": f"items int[], label text GENERATED ALWAYS AS ({'id' if CONTROL else 'items'}::text) STORED",
}


def main():
    cluster, postgres = Cluster(shards=1), Postgres()
    cluster.sql("production", *(f"CREATE TABLE {name} (id int PRIMARY KEY, {more})" for name, more in COLUMNS.items()))
    script = subprocess.run(["pg_dump", cluster.url()], check=True, capture_output=True, text=True).stdout
    print(subprocess.run(["psql", postgres.url, "-X"], input=script, capture_output=True, text=True).stderr, end="")
    loaded = rows(postgres.connect(), "SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1")
    expect([name for name, in loaded], list(COLUMNS), "the tables that PostgreSQL loaded")


run(main)
