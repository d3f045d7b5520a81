"""An open transaction writes dollars into a column of cents, if the column's name passes to it in two merges.

Promise: a transaction that used a table before a name passed to another column, and writes it afterwards, gets 40001.
Trigger: it reads `amount` (dollars) FOR UPDATE. One merge drops `amount`, the next renames `cents` to `amount`.
It then writes what it read, plus one.
Right: 40001. The row keeps its 500 cents.
Control: one merge does both.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run

EDITS = ["ALTER TABLE charges DROP COLUMN amount", "ALTER TABLE charges RENAME COLUMN cents TO amount"]


def main():
    cluster = Cluster(shards=2)
    client = cluster.connect()
    rows(
        client,
        "CREATE TABLE charges (id int PRIMARY KEY, amount int, cents int)",
        "INSERT INTO charges VALUES (1, 5, 500)",
    )
    [(dollars,)] = rows(client, "BEGIN", "SELECT amount FROM charges WHERE id = 1 FOR UPDATE")
    for number, edits in enumerate([EDITS] if CONTROL else [EDITS[:1], EDITS[1:]]):
        cluster.branch(f"step{number}", *edits)
        cluster.merge(f"step{number}")
    try:
        rows(client, f"UPDATE charges SET amount = {dollars + 1} WHERE id = 1", "COMMIT")
    except psycopg2.Error as error:
        expect(error.pgcode, "40001", "the error")
    expect(cluster.sql("production", "SELECT amount FROM charges"), [(500,)], "the row's cents")


run(main)
