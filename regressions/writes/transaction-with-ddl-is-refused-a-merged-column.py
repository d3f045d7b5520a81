"""A transaction with DDL may write a table that its DDL does not change, and once merge apply has returned every client
sees the new schema (docs/clients.md, docs/merging.md).

Trigger: a transaction creates a table. A merge then adds a column to another table, and the transaction writes that.
Right: the write succeeds, or at worst gives 40001.
The control merges before the transaction begins.

Status: fixed
"""

import psycopg2
from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster()
    client = cluster.connect()
    rows(client, "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
    cluster.branch("notes", "ALTER TABLE orders ADD note text")
    if CONTROL:
        cluster.merge("notes")
    rows(client, "BEGIN", "CREATE TABLE audit (id int PRIMARY KEY)")
    if not CONTROL:
        cluster.merge("notes")
    try:
        rows(client, "UPDATE orders SET note = 'a' WHERE id = 1", "COMMIT")
    except psycopg2.errors.SerializationFailure:
        pass
    except psycopg2.errors.FeatureNotSupported as error:
        raise Bug(f"a table that the transaction's DDL does not change gave: {error}".splitlines()[0])


run(main)
