"""A supported statement gives PostgreSQL's result: after a load, the documented setval moves that table's counter past its rows.

Trigger: two serial columns whose default sequence names coincide, as invoice.line_id and invoice_line.id do. After loading rows
with their own ids, the script runs the line from docs/clients.md for each table.
Right: as on PostgreSQL, each table's next number lies above its loaded rows.
The control names the second table differently.

Status: fixed
"""

from lib import CONTROL, Cluster, Postgres, expect, rows, run


LINES = "invoice_item" if CONTROL else "invoice_line"


def play(connection):
    """Gives the tables whose next number is one that a loaded row has already."""
    repeated = []
    tables = (("invoice", "line_id"), (LINES, "id"))
    for table, column in tables:
        rows(
            connection,
            f"CREATE TABLE {table} (account int, {column} serial, PRIMARY KEY (account, {column}))",
            f"INSERT INTO {table} SELECT 1, n FROM generate_series(1, 500) n",
        )
    for table, column in tables:
        rows(connection, f"SELECT setval(pg_get_serial_sequence('{table}', '{column}'), max({column})) FROM {table}")
    for table, column in tables:
        [(number,)] = rows(connection, f"INSERT INTO {table} (account) VALUES (2) RETURNING {column}")
        if number <= 500:
            repeated.append((table, number))
    return repeated


def main():
    assert play(Postgres().connect()) == []
    expect(play(Cluster().connect()), [], "numbers given again after setval")


run(main)
