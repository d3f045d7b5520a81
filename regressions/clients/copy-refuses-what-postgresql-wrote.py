"""COPY refuses PostgreSQL's binary data for an array of an enum, and the empty lines by which a dump gives rows that have no column to copy.

Status: fixed, checked
"""
import io

import psycopg2

from lib import CONTROL, Bug, Cluster, Postgres, rows, run

TABLES = {
    "invoices": ("binary", f"id int DEFAULT 1, history {'text' if CONTROL else 'status'}[] DEFAULT '{{new,paid}}'"),
    "marks": ("text", "id int" if CONTROL else ""),
}


def main():
    ours, theirs, wrong = Cluster().connect(), Postgres().connect(), []
    rows(theirs, "CREATE TABLE earlier (id int PRIMARY KEY, note text)")
    for connection in ours, theirs:
        rows(connection, "CREATE TYPE status AS ENUM ('new', 'paid')")
    for table, (form, columns) in TABLES.items():
        for connection in ours, theirs:
            rows(connection, f"CREATE TABLE {table} ({columns})")
        rows(theirs, f"INSERT INTO {table} DEFAULT VALUES")
        data = io.BytesIO()
        theirs.cursor().copy_expert(f"COPY {table} TO STDOUT (FORMAT {form})", data)
        try:
            ours.cursor().copy_expert(f"COPY {table} FROM STDIN (FORMAT {form})", io.BytesIO(data.getvalue()))
        except psycopg2.Error as error:
            wrong.append(f"{table}: {error.pgcode} {error.diag.message_primary}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
