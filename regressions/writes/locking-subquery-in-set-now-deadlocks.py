"""An UPDATE runs a locking subquery in SET before it locks its own row, as PostgreSQL and release 0.4.0 do.

Trigger: a transaction updates a product and then its order line. In between, another client copies the price with
UPDATE lines SET price = (SELECT price FROM products ... FOR SHARE). Both lock the product first.
Right: the second waits for the first, and both commit.
The control has that subquery in FROM.

Status: fixed
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run

PRICE = "(SELECT price FROM products WHERE id = 1 FOR SHARE)"
COPY = f"UPDATE lines SET price = {f'p.price FROM {PRICE} p' if CONTROL else PRICE} WHERE id = 1"


def attempt(connection, *statements):
    try:
        return rows(connection, *statements) or "ok"
    except psycopg2.Error as error:
        connection.close()
        return error.pgcode


def outcome(server):
    first, second = server.connect(), server.connect()
    rows(
        first,
        "CREATE TABLE products (id int PRIMARY KEY, price int)",
        "CREATE TABLE lines (id int PRIMARY KEY, price int, quantity int)",
        "INSERT INTO products VALUES (1, 10)",
        "INSERT INTO lines VALUES (1, 0, 1)",
        "BEGIN",
        "UPDATE products SET price = 20 WHERE id = 1",
    )
    copying = ThreadPoolExecutor().submit(attempt, second, COPY)
    time.sleep(3)
    mine = attempt(first, "UPDATE lines SET quantity = 2 WHERE id = 1", "COMMIT")
    return mine, copying.result(60), rows(server.connect(), "SELECT price, quantity FROM lines")


def main():
    right = outcome(Postgres())
    assert right == ("ok", "ok", [(20, 2)]), right
    expect(outcome(Cluster()), right, "the two clients' outcomes, and the line")


run(main)
