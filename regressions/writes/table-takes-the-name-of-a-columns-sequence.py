"""A table or a view cannot take the name of a sequence: it gets 42P07, as in PostgreSQL.

Trigger: a serial column's sequence is renamed to `numbers`, and then a table of that name is created.
Right: the table is refused, and pg_class has one relation of that name.
The control's `numbers` comes from CREATE SEQUENCE.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    client, state = Cluster().connect(), None
    rows(
        client,
        "CREATE TABLE orders (id serial PRIMARY KEY)",
        "CREATE SEQUENCE numbers" if CONTROL else "ALTER SEQUENCE orders_id_seq RENAME TO numbers",
    )
    try:
        rows(client, "CREATE TABLE numbers (id int PRIMARY KEY)")
    except psycopg2.Error as error:
        state = error.pgcode
    kinds = rows(client, "SELECT relkind::text FROM pg_class WHERE relname = 'numbers' ORDER BY 1")
    expect((state, kinds), ("42P07", [("S",)]), "the error, and the relations of that name")


run(main)
