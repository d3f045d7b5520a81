"""After a merge from jsonb to json a prepared SELECT fails for good, and after one from text to inet it gives addresses with a /32 that no schema shows.

Status: fixed
"""
import asyncio

import asyncpg

from lib import CONTROL, Cluster, expect, run


async def play(cluster):
    connection = await asyncpg.connect(cluster.url(), ssl=False)

    async def read(column):
        try:
            return str(await connection.fetchval(f"SELECT {column} FROM logins"))
        except asyncpg.PostgresError as error:
            return f"{error.sqlstate} {error}"

    right = [await read("address"), await read("details")] * 2
    changes = "ADD extra int" if CONTROL else "ALTER address TYPE inet USING address::inet, ALTER details TYPE json"
    cluster.branch("b", f"ALTER TABLE logins {changes}")
    cluster.merge("b")
    expect(
        [await read(column) for column in ["address", "details"] * 2], right, "two reads of each column after the merge"
    )


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE logins (id int PRIMARY KEY, address text, details jsonb)",
        """INSERT INTO logins VALUES (1, '10.0.0.1', '{"a": 1}')""",
    )
    asyncio.run(play(cluster))


run(main)
