"""Foreign keys work as in PostgreSQL, and an open transaction goes on across a merge or fails with 40001.

Trigger: a transaction writes an audit row, and then renumbers two sections with a joined UPDATE. The sections' key to their own table is ON UPDATE
CASCADE. While the cascade waits for a child's lock, a merge adds a column to the audit table.
Right: the child follows its parent to number 1, or the transaction fails with 40001. It must not end up under the other section.
The control merges nothing.

Status: fixed
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=2)
    writer, other = cluster.connect(), cluster.connect()
    rows(
        writer,
        "CREATE TABLE audit (id int PRIMARY KEY)",
        """CREATE TABLE sections (book int, name text, number int, parent int, PRIMARY KEY (book, name), UNIQUE (book, number),
             FOREIGN KEY (book, parent) REFERENCES sections (book, number) ON UPDATE CASCADE)""",
        "INSERT INTO sections VALUES (1, 'first', 2, NULL), (1, 'second', 3, NULL), (1, 'under first', 10, 2)",
    )
    cluster.branch("note", "ALTER TABLE audit ADD note text")
    rows(other, "BEGIN", "SELECT * FROM sections WHERE book = 1 AND name = 'under first' FOR UPDATE")
    work = ThreadPoolExecutor().submit(
        rows,
        writer,
        "BEGIN",
        "INSERT INTO audit VALUES (1)",
        """UPDATE sections s SET number = v.number FROM (VALUES ('first', 1), ('second', 2)) v (name, number)
             WHERE s.book = 1 AND s.name = v.name""",
        "COMMIT",
    )
    time.sleep(3)
    if not CONTROL:
        cluster.merge("note")
    rows(other, "COMMIT")
    try:
        work.result(60)
    except psycopg2.errors.SerializationFailure:
        rows(writer, "ROLLBACK")
    parent = "SELECT p.name FROM sections c JOIN sections p ON (p.book, p.number) = (c.book, c.parent)"
    expect(rows(other, parent), [("first",)], "the parent of 'under first'")


run(main)
