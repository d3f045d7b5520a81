"""CHANGELOG 0.2.0: "A COPY of a file in the wrong shape or encoding names the cause."

Trigger: files as a spreadsheet saves them.
Right: the error's hint, or a warning, names the cause. The gateway has those texts (copy/FileShape), and never sends them.
The control loads a clean file, which must give no warning.

Status: fixed
"""

import io

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


# The file, its options, and a word that the cause must have.
FILES = [
    ("\ufeffACME,Berlin\n".encode(), "FORMAT csv", "byte order mark"),
    (b"city,name\nBerlin,ACME\n", "FORMAT csv, HEADER", "order"),
    (b"name,city\nACME,Berlin\n", "FORMAT csv", "HEADER"),
    (b"ACME,Berlin\n\\.\nZeta,Paris\n", "FORMAT csv", "end marker"),
    (b"ACME;Berlin\n", "FORMAT csv", "DELIMITER"),
    ("ACME,Köln\n".encode("cp1252"), "FORMAT csv", "iconv"),
    ("ACME,Berlin\n".encode("utf-16"), "FORMAT csv", "UTF-16"),
    (b"ACME,Berlin\n\n", "FORMAT csv", "blank"),
]


def load(connection, data, options):
    """Gives all that the client is told, and the rows that are stored."""
    rows(connection, "DELETE FROM customers")
    del connection.notices[:]
    try:
        connection.cursor().copy_expert(f"COPY customers FROM STDIN ({options})", io.BytesIO(data))
        # psycopg2 hands over the notices of a COPY only with the next statement, on PostgreSQL too.
        rows(connection, "SELECT 1")
        told = "".join(connection.notices)
    except psycopg2.Error as error:
        told = error.pgerror
    return told, rows(connection, "SELECT * FROM customers ORDER BY 1")


def main():
    connection = Cluster().connect()
    rows(connection, "CREATE TABLE customers (name text PRIMARY KEY, city text)")
    expect(load(connection, b"ACME,Berlin\n", "FORMAT csv"), ("", [("ACME", "Berlin")]), "a clean file")
    unexplained = []
    for data, options, cause in [] if CONTROL else FILES:
        told, stored = load(connection, data, options)
        if cause not in told:
            unexplained.append(
                f"{data!r} " + (f"stored {stored} in silence" if stored else f"gave only {told.splitlines()[0]!r}")
            )
    if unexplained:
        raise Bug(f"{len(unexplained)} of {len(FILES)} files: " + "; ".join(unexplained))


run(main)
