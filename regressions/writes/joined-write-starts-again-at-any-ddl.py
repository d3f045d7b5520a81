"""A statement on a changed table is planned again, and one on any other goes on. At REPEATABLE READ only an altered table gives 40001.

Trigger 1: at REPEATABLE READ, another connection creates a table or an enum that the transaction never uses. The transaction then writes.
Trigger 2: at READ COMMITTED, a joined UPDATE runs while a comment on another table changes four times in the time that it needs alone.
Right: all succeed. The UPDATE gets 15 times what it needs alone, and at least 30 s.
The control runs no DDL.

Status: fixed
"""

import threading
import time

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run

JOINED = "UPDATE charges c SET amount = amount + r.fee FROM rates r WHERE r.id = c.id % 2"


def main():
    cluster = Cluster(shards=2)
    writer, other, errors = cluster.connect(), cluster.connect(), []

    def write(what, statement):
        try:
            rows(writer, statement)
        except psycopg2.Error as error:
            errors.append(f"{what}: {error.pgcode}")

    rows(
        writer,
        "CREATE TABLE charges (id int PRIMARY KEY, amount int)",
        "CREATE TABLE rates (id int PRIMARY KEY, fee int)",
        "INSERT INTO charges SELECT n, 0 FROM generate_series(1, 12001) n",
        "INSERT INTO rates VALUES (0, 1), (1, 2)",
    )
    for ddl, statement in (
        ("CREATE TABLE unused (id int PRIMARY KEY)", JOINED + " AND c.id < 9"),
        ("CREATE TYPE mood AS ENUM ('glad')", "UPDATE charges SET amount = 1 WHERE id = 1"),
    ):
        rows(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM rates")
        rows(other, "SELECT 1" if CONTROL else ddl)
        write(f"REPEATABLE READ beside {ddl[:12]}", statement)
        rows(writer, "ROLLBACK")

    rows(writer, JOINED)
    start = time.time()
    rows(writer, JOINED)
    alone, over = time.time() - start, threading.Event()

    def comment():
        while not over.wait(alone / 4) and not CONTROL:
            rows(other, f"COMMENT ON TABLE unused IS '{time.time()}'")

    threading.Thread(target=comment, daemon=True).start()
    patience = max(30, round(15 * alone))
    rows(writer, f"SET statement_timeout = '{patience}s'")
    write(f"an UPDATE of {alone:.1f} s after {patience} s", JOINED)
    over.set()
    expect(errors, [], "errors")


run(main)
