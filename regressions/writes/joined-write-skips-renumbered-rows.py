"""A joined write follows the rows that another transaction changes, or starts again if their keys have changed.

Trigger: one transaction removes an invoice's first line and closes the gap in the line numbers, which are part of the primary key. Meanwhile another
statement prices, locks or deletes all the lines through a join. It waits, and the first commits.
Right: it takes both remaining lines, which met its condition before, during and after the change. PostgreSQL does.
The control moves the lines to numbers that no line had.

Status: fixed
"""

import threading

from lib import CONTROL, Cluster, Postgres, expect, rows, run

STATEMENTS = (
    "UPDATE lines l SET price = p.price FROM products p WHERE p.id = l.product RETURNING l.product",
    "SELECT l.product FROM lines l, products p WHERE p.id = l.product FOR UPDATE OF l",
    "DELETE FROM lines l USING products p WHERE p.id = l.product RETURNING l.product",
)


def play(connect):
    editor, writer, taken = connect(), connect(), []
    rows(
        editor,
        "CREATE TABLE lines (invoice int, line int, product int, price int, PRIMARY KEY (invoice, line))",
        "CREATE TABLE products (id int PRIMARY KEY, price int)",
        "INSERT INTO products VALUES (10, 100), (20, 200), (30, 300)",
    )
    for statement in STATEMENTS:
        rows(
            editor,
            "TRUNCATE lines",
            "INSERT INTO lines VALUES (1, 1, 10, 0), (1, 2, 20, 0), (1, 3, 30, 0)",
            "BEGIN",
            "DELETE FROM lines WHERE invoice = 1 AND line = 1",
            f"UPDATE lines SET line = line {'+ 10' if CONTROL else '- 1'} WHERE invoice = 1",
        )
        commit = threading.Timer(3, rows, (editor, "COMMIT"))
        commit.start()
        taken.append(sorted(product for product, in rows(writer, statement)))
        commit.join()
    return taken


def main():
    right = play(Postgres().connect)
    assert right == [[20, 30]] * 3, right
    expect(play(Cluster(shards=2).connect), right, "the lines that the UPDATE, the FOR UPDATE and the DELETE took")


run(main)
