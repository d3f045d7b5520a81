"""A driver that caches statements by itself goes on getting the old columns for a new SELECT *, so rows that it copies lose the new column's values.

Status: fixed
"""
import asyncio

import asyncpg

from lib import CONTROL, Cluster, Postgres, expect, rows, run

TABLES = "invoices", "archive"
CHANGES = [f"ALTER TABLE {table} ADD tax int" for table in TABLES]


async def play(url, migrate):
    connection = await asyncpg.connect(url, ssl=False, statement_cache_size=0 if CONTROL else 100)

    async def archive():
        for row in await connection.fetch("DELETE FROM invoices RETURNING *"):
            values = ", ".join(str(value) for value in row.values())
            await connection.execute(f"INSERT INTO archive ({', '.join(row.keys())}) VALUES ({values})")

    for table in TABLES:
        await connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, cents int)")
    await archive()
    migrate()
    await connection.execute("INSERT INTO invoices (id, cents, tax) VALUES (1, 100, 19)")
    await archive()
    return [tuple(row) for row in await connection.fetch("SELECT id, cents, tax FROM archive")]


def main():
    cluster, postgres = Cluster(), Postgres()
    got = asyncio.run(play(cluster.url(), lambda: (cluster.branch("b", *CHANGES), cluster.merge("b"))))
    expect(got, asyncio.run(play(postgres.url, lambda: rows(postgres.connect(), *CHANGES))), "the archive")


run(main)
