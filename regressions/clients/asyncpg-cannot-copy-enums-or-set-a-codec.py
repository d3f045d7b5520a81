"""The catalogs give one-byte "char" columns as text. asyncpg compares pg_type.typtype with bytes, so it cannot COPY an enum, or set a codec for jsonb.

Status: fixed
"""
import asyncio
import json

import asyncpg
import sqlalchemy as sa
from sqlalchemy.dialects.postgresql import JSONB
from sqlalchemy.ext.asyncio import create_async_engine

from lib import CONTROL, Bug, Cluster, expect, run


async def through_sqlalchemy(url):
    engine = create_async_engine(url.replace("postgresql:", "postgresql+asyncpg:"))
    tables = sa.MetaData()
    orders = sa.Table(
        "orders",
        tables,
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("kind", sa.Enum("buy", "sell", name="kind")),
        sa.Column("body", JSONB),
        sa.Column("invoice", sa.Integer, index=True),
    )
    async with engine.begin() as connection:
        await connection.run_sync(tables.create_all)
    async with engine.begin() as connection:
        await connection.execute(orders.insert(), [{"kind": "buy", "body": {"a": [n]}} for n in (1, 2)])
        found = await connection.execute(sa.select(orders.c.kind, orders.c.body[("a", "0")]).order_by(orders.c.id))
        expect([tuple(row) for row in found], [("buy", 1), ("buy", 2)], "SQLAlchemy's rows")
        reflected = sa.MetaData()
        await connection.run_sync(reflected.reflect)
        table = reflected.tables["orders"]
        expect((table.c.kind.type.enums, len(table.indexes)), (["buy", "sell"], 1), "what SQLAlchemy reflects")
    await engine.dispose()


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
    if not CONTROL and not wrong:
        await through_sqlalchemy(cluster.url())
    if wrong:
        raise Bug("; ".join(wrong))


run(lambda: asyncio.run(play(Cluster())))
