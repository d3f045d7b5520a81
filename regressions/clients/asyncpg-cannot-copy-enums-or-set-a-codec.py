"""The catalogs give one-byte "char" columns as text. asyncpg compares pg_type.typtype with bytes, so it cannot COPY an enum, or set a codec for jsonb.

Status: open, unchecked
"""
import asyncio
import json

import asyncpg

from lib import CONTROL, Bug, Cluster, run


async def play(cluster):
    connection, wrong = await asyncpg.connect(cluster.url(), ssl=False), []
    await connection.execute("CREATE TYPE status AS ENUM ('new', 'paid')")
    await connection.execute(f"CREATE TABLE invoices (id int PRIMARY KEY, state {'text' if CONTROL else 'status'})")
    calls = [
        lambda: connection.copy_records_to_table("invoices", records=[(1, "paid")]),
        lambda: connection.set_type_codec("jsonb", schema="pg_catalog", encoder=json.dumps, decoder=json.loads),
    ]
    for call in calls[: 1 if CONTROL else 2]:
        try:
            await call()
        except Exception as error:
            wrong.append(repr(error))
    if wrong:
        raise Bug("; ".join(wrong))


run(lambda: asyncio.run(play(Cluster())))
