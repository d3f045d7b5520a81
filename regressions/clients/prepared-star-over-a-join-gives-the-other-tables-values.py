"""Promise: a prepared statement goes on across a merge with the columns that it had, also over views, or gives 0A000.

Trigger: asyncpg runs SELECT * over a join whose sides share column names. One merge widens columns, for which it drops
two views and creates them again unchanged. It also replaces a column of one name in two other tables.
Right: each result column still has its own side's value, or the statement fails with 0A000.
The control leaves the merge out.

Status: fixed
"""

import asyncio

import asyncpg

from lib import Bug, CONTROL, Cluster, run

VIEWS = (
    "CREATE VIEW billed AS SELECT id, amount FROM invoices",
    "CREATE VIEW received AS SELECT id, invoice, amount FROM payments",
)
SETUP = (
    "CREATE TABLE invoices (id int PRIMARY KEY, amount int)",
    "CREATE TABLE payments (id int PRIMARY KEY, invoice int, amount int)",
    "CREATE TABLE quotes (id int PRIMARY KEY, price int)",
    "CREATE TABLE orders (id int PRIMARY KEY, price int)",
    "INSERT INTO invoices VALUES (1, 1000)",
    "INSERT INTO payments VALUES (77, 1, 5)",
    "INSERT INTO quotes VALUES (1, 900)",
    "INSERT INTO orders VALUES (1, 800)",
    *VIEWS,
)
EDITS = (
    "DROP VIEW billed, received",
    "ALTER TABLE invoices ALTER amount TYPE bigint",
    "ALTER TABLE payments ALTER amount TYPE bigint",
    *VIEWS,
    *(
        f"ALTER TABLE {table} {action}"
        for table in ("quotes", "orders")
        for action in ("ADD wide bigint USING price", "DROP price", "RENAME wide TO price")
    ),
)
QUERIES = {
    "views": "SELECT * FROM billed JOIN received ON received.invoice = billed.id",
    "tables": "SELECT * FROM quotes JOIN orders USING (id)",
}


async def play(cluster):
    client = await asyncpg.connect(cluster.url(), ssl=False)

    async def fetch(query):
        return [tuple(row) for row in await client.fetch(query)]

    before = {query: await fetch(query) for query in QUERIES.values()}
    if not CONTROL:
        cluster.merge("widen")
    wrong = []
    for query, right in before.items():
        assert cluster.sql("production", query) == right
        got = await fetch(query)  # After 0A000 the driver prepares again by itself.
        if got != right:
            wrong.append(f"{query}: got {got}, right is {right}")
    if wrong:
        raise Bug("; ".join(wrong))


def main():
    cluster = Cluster()
    cluster.sql("production", *SETUP)
    cluster.branch("widen", *EDITS)
    asyncio.run(play(cluster))


run(main)
