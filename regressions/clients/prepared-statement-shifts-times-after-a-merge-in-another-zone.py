"""After a merge of timestamp to timestamptz in another zone, a prepared statement returns untouched times an hour off.

Trigger: the column holds Berlin's local times, and is converted in that zone. The application's connection is in UTC.
Right: the described `timestamp` is what it was, or the statement fails, as in PostgreSQL. The control converts in UTC.

Status: fixed
"""
import asyncio

import asyncpg
from lib import CONTROL, Cluster, expect, run


async def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, due timestamp)",
        "INSERT INTO t VALUES (1, '2027-01-01 12:00')",
    )
    client = await asyncpg.connect(cluster.url())
    statement = await client.prepare("SELECT due FROM t")
    before = await statement.fetchval()
    cluster.branch(
        "b",
        f"ALTER TABLE t ALTER due TYPE timestamptz USING due AT TIME ZONE '{'UTC' if CONTROL else 'Europe/Berlin'}'",
    )
    cluster.merge("b")
    try:
        expect(str(await statement.fetchval()), str(before), "the untouched row's time, without a zone")
    except asyncpg.PostgresError as error:
        assert error.sqlstate in ("0A000", "22003"), error


run(lambda: asyncio.run(main()))
