"""Promise: across a merge a prepared statement keeps its columns, and gives 0A000 if one under * is dropped.

Trigger: PREPARE and EXECUTE of a SELECT *, as psycopg2 sends them. A merge drops one column and adds another.
Right: 0A000, as on PostgreSQL, and not a row whose values stand in other places.
The control leaves the merge out.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY, legacy int, amount int)",
        "INSERT INTO invoices VALUES (1, 3, 1000)",
    )
    cluster.branch("tidy", "ALTER TABLE invoices DROP legacy, ADD paid int DEFAULT 0")
    client = cluster.connect()
    before = rows(client, "PREPARE invoice AS SELECT * FROM invoices", "EXECUTE invoice")
    if not CONTROL:
        cluster.merge("tidy")
    try:
        expect(rows(client, "EXECUTE invoice"), before, "EXECUTE, which did not give 0A000")
    except psycopg2.errors.FeatureNotSupported:
        pass


run(main)
