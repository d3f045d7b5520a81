"""A prepared statement whose `*` loses a column fails with 0A000, unless a new column of the same table has its name.

That holds for a join in FROM. With the join inside a subquery or WITH, a new column of the other table takes its place.

Status: fixed
"""
import psycopg2

from lib import CONTROL, Cluster, expect, rows, run

JOIN = "SELECT * FROM invoices JOIN customers USING (id)"
QUERIES = [JOIN] if CONTROL else [f"SELECT * FROM ({JOIN}) j", f"WITH j AS ({JOIN}) SELECT * FROM j"]


def answer(client, number):
    try:
        return rows(client, f"EXECUTE q{number}")
    except psycopg2.Error as error:
        return error.pgcode


def main():
    cluster = Cluster()
    client = cluster.connect()
    rows(
        client,
        "CREATE TABLE invoices (id int PRIMARY KEY, status text)",
        "CREATE TABLE customers (id int PRIMARY KEY, name text)",
        "INSERT INTO invoices VALUES (1, 'paid')",
        "INSERT INTO customers VALUES (1, 'Ana')",
    )
    for number, query in enumerate(QUERIES):
        assert rows(client, f"PREPARE q{number} AS {query}", f"EXECUTE q{number}") == [(1, "paid", "Ana")]
    cluster.branch("b", "ALTER TABLE invoices DROP status", "ALTER TABLE customers ADD status text DEFAULT 'banned'")
    cluster.merge("b")
    expect([answer(client, number) for number in range(len(QUERIES))], ["0A000"] * len(QUERIES), "after the merge")


run(main)
