"""Promise: a merge never changes production's data, and a prepared statement keeps its meaning or fails with 0A000.

Trigger: a merge makes a timestamp a timestamptz, AT TIME ZONE 'Europe/Berlin'. An application in UTC reads a row and
saves it unchanged, with statements that it prepared before. Its parameter has a type of its own: SQLAlchemy's asyncpg
dialect writes `$1::TIMESTAMP`, and psycopg 3 declares it. The read is converted in Berlin and the write in UTC.
Right: the stored instant stays and the row is found by the value just read, or an error. The control converts in UTC.

Status: fixed
"""
import asyncio

import asyncpg
from lib import CONTROL, Cluster, expect, run

STORED = "SELECT at::text FROM visits"


async def story():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE visits (id int PRIMARY KEY, at timestamp)",
        "INSERT INTO visits VALUES (1, '2024-07-01 12:00')",
    )
    client = await asyncpg.connect(cluster.url())

    async def save_unchanged():
        async with client.transaction():
            at = await client.fetchval("SELECT at FROM visits WHERE id = $1::INTEGER", 1)
            found = await client.fetchval("SELECT count(*) FROM visits WHERE at = $1::TIMESTAMP", at)
            await client.execute("UPDATE visits SET at = $1::TIMESTAMP WHERE id = 1", at)
            return found

    assert await save_unchanged() == 1
    zone = "UTC" if CONTROL else "Europe/Berlin"
    cluster.branch("b", f"ALTER TABLE visits ALTER at TYPE timestamptz USING at AT TIME ZONE '{zone}'")
    cluster.merge("b")
    merged, found = cluster.sql("production", STORED), []
    for _ in range(3):
        try:
            found.append(await save_unchanged())
        except asyncpg.FeatureNotSupportedError as error:
            print("refused:", error)
            break
        print("stored:", cluster.sql("production", STORED), "found by the value read:", found[-1])
    expect(cluster.sql("production", STORED), merged, "the instant after saving it unchanged")
    expect(found, [1] * len(found), "rows found by the value just read")


run(lambda: asyncio.run(story()))
