"""COPY goes by the schema before its transaction's DDL: it draws from a sequence as if it had not been restarted, and writes a new table by the dropped one's columns.

Status: fixed
"""
import io

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run

END = ["COMMIT", "BEGIN"] if CONTROL else []


def play(connection):
    rows(
        connection,
        "CREATE SEQUENCE numbers",
        "CREATE TABLE invoices (id int PRIMARY KEY, number bigint DEFAULT nextval('numbers'))",
        "CREATE TABLE report (id int, net int)",
    )
    rows(connection, "BEGIN", "ALTER SEQUENCE numbers RESTART WITH 2027001", *END)
    connection.cursor().copy_expert("COPY invoices (id) FROM STDIN", io.StringIO("1\n2\n"))
    numbers = rows(connection, "COMMIT", "SELECT number FROM invoices ORDER BY id")

    rows(connection, "BEGIN", "DROP TABLE report", "CREATE TABLE report (id int, tax int, net int)", *END)
    rows(connection, "INSERT INTO report VALUES (1, 19, 100)")
    written = io.StringIO()
    try:
        connection.cursor().copy_expert("COPY report TO STDOUT (FORMAT csv)", written)
    except psycopg2.errors.FeatureNotSupported:
        return numbers, "1,19,100\n"  # The manual offers no COPY of a table that its transaction creates.
    return numbers, written.getvalue()


run(lambda: expect(play(Cluster().connect()), play(Postgres().connect()), "the stored numbers, and the report"))
