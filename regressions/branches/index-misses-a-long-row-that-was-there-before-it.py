"""DDL that the visible rows do not fit fails and changes nothing.

Trigger: CREATE INDEX on a branch, over a text column in which one row of production's already has 200 KB.
Right: the statement fails, or queries through the index find that row. With `control` the value has 2 KB.

Status: fixed
"""
import psycopg2

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE notes (id int PRIMARY KEY, author int, body text)",
        f"INSERT INTO notes VALUES (1, 7, 'short'), (2, 7, repeat('x', {2_000 if CONTROL else 200_000}))",
    )
    cluster.branch("b")
    try:
        cluster.sql("b", "CREATE INDEX ON notes (author, body)")
    except psycopg2.errors.ProgramLimitExceeded:
        pass
    expect(cluster.sql("b", "SELECT id FROM notes WHERE author = 7 ORDER BY id"), [(1,), (2,)], "the author's notes")


run(main)
