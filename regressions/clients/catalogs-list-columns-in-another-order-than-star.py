"""The catalogs show the schema as PostgreSQL's do: ordinal_position and attnum give the order of `*`, COPY and VALUES.

A connection that has read a table numbers columns in the order in which it came to see them. So after a revert brings
a column back, or in a second transaction that adds one, its catalogs list them in another order than `*` has. A loader
that orders its fields by the catalog then stores them in the wrong columns.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, rows, run

NAMES = "SELECT column_name FROM information_schema.columns WHERE table_name = '%s' ORDER BY ordinal_position"


def listed(connection, table):
    return [name for name, in rows(connection, NAMES % table)]


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE people (id int PRIMARY KEY, phone text, email text)")
    cluster.branch("tidy", "ALTER TABLE people DROP phone")
    cluster.merge("tidy")
    loader = cluster.connect()
    if not CONTROL:
        rows(loader, "SELECT id FROM people")
    cluster.must("merge", "revert", "tidy")
    record = {"id": "1", "phone": "'555'", "email": "'a@b.c'"}
    rows(loader, "INSERT INTO people VALUES (%s)" % ", ".join(record[name] for name in listed(loader, "people")))
    stored = rows(loader, "SELECT phone, email FROM people")

    tool = cluster.connect()
    rows(tool, "CREATE TABLE t (id int PRIMARY KEY)")
    if not CONTROL:
        rows(tool, "SELECT id FROM t")
    for column in "ab":
        rows(tool, "BEGIN", f"ALTER TABLE t ADD {column} int")
        pending = listed(tool, "t")
        rows(tool, "COMMIT")
        listed(tool, "t")
    expect((stored, pending), ([("555", "a@b.c")], ["id", "a", "b"]), "the loaded row, and the pending columns")


run(main)
