"""The catalogs show the schema as PostgreSQL's do, on every connection, once a merge has returned.

A connection that has read a table keeps its column numbers when a merge drops a column. information_schema's
key_column_usage and constraint_column_usage take such a number for a place, and so name the next column as the key.
If there is no next column, any query of them, for any table, ends the connection with XX000.

Status: fixed
"""
import psycopg2

from lib import CONTROL, Cluster, expect, rows, run

KEY = "SELECT column_name FROM information_schema.%s WHERE table_name = '%s'"
VIEWS = "key_column_usage", "constraint_column_usage"


def answer(connection, view, table):
    try:
        return [name for name, in rows(connection, KEY % (view, table))]
    except psycopg2.Error as error:
        return f"{error.pgcode}: {str(error).splitlines()[0]}"


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE users (legacy int, id int PRIMARY KEY, email text)",
        "CREATE TABLE tags (legacy int, name text PRIMARY KEY)",
        "CREATE TABLE other (id int PRIMARY KEY)",
    )
    one, two = cluster.connect(), cluster.connect()
    if not CONTROL:
        rows(one, "SELECT email FROM users"), rows(two, "SELECT name FROM tags")
    cluster.branch("tidy", "ALTER TABLE users DROP legacy", "ALTER TABLE tags DROP legacy")
    cluster.merge("tidy")
    got = [answer(one, view, "users") for view in VIEWS] + [answer(two, VIEWS[0], "other")]
    expect(got, [["id"]] * 3, "the primary key of users in both views, and that of another table")


run(main)
