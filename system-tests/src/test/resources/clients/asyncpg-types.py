import asyncio
import sys

import asyncpg


async def main(url):
    db = await asyncpg.connect(url)
    await db.execute("CREATE TYPE sky AS ENUM ('dry', 'wet')")
    await db.execute("CREATE TABLE days (k int PRIMARY KEY, n int[], s sky, h sky[])")
    insert = "INSERT INTO days VALUES ($1, $2, $3, $4)"
    await db.execute(insert, 2, [3, None], "wet", ["wet", "dry"])
    query = "SELECT * FROM days WHERE k = ANY ($1) AND s = ANY ($2)"
    print(tuple(await db.fetchrow(query, [1, 2], ["wet"])))
    await db.close()


asyncio.run(main(sys.argv[1]))
