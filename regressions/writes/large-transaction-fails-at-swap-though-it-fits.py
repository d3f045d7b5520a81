"""A large transaction that passes unique values from some rows to others gets 40001 at any swap of its table.

Promise: an open transaction survives a swap, large or small, and gets 40001 only if its writes do not fit.
Trigger: a transaction deletes 20,000 rows and inserts them again under lower ids, with the same unique references.
While it is open, a merge adds a nullable column.
Right: it commits.
Control: the same with 100 rows.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run

ROWS = 100 if CONTROL else 20000


def main():
    cluster = Cluster(shards=2)
    cluster.sql(
        "production",
        "CREATE TABLE charges (account int, id int, reference int, PRIMARY KEY (account, id), UNIQUE (account, reference))",
        f"INSERT INTO charges SELECT 1, 100000 + g, g FROM generate_series(1, {ROWS}) g",
    )
    cluster.branch("note", "ALTER TABLE charges ADD COLUMN note text")
    loader = cluster.connect()
    rows(
        loader,
        "BEGIN",
        "DELETE FROM charges WHERE account = 1",
        f"INSERT INTO charges SELECT 1, g, g FROM generate_series(1, {ROWS}) g",
    )
    cluster.merge("note")
    try:
        rows(loader, "COMMIT")
    except psycopg2.Error as error:
        raise Bug(f"COMMIT gave {error.pgcode}: {error.diag.message_detail}")
    expect(cluster.sql("production", "SELECT count(*), max(id) FROM charges"), [(ROWS, ROWS)], "the rows")


run(main)
