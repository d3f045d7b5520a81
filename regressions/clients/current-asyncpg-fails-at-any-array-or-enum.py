"""asyncpg 0.31 is listed as working with parameters, and a supported statement gives PostgreSQL's result.

Since 0.29 it turns `jit` off before it looks up a type, and goes on only after 42704. It gets 0A000, so every statement
with an enum or an array other than text[] fails, such as `WHERE id = ANY($1)`. This sends what that driver sends.
It also passes a catalog's letter back as it was read, and compares with a regclass parameter as SQLAlchemy 2.1 does.

Status: fixed
"""
import asyncio

import asyncpg
from lib import CONTROL, Cluster, Postgres, expect, run

JIT = "SELECT current_setting('jit') AS cur, set_config('jit', 'off', false) AS new"


async def failures(url):
    connection, found = await asyncpg.connect(url), []
    await connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
    kind = await connection.fetchval("SELECT relkind FROM pg_class WHERE relname = 't'")
    for statement in (
        (JIT,),
        ("SELECT 1 FROM pg_class WHERE relname = 't' AND relkind = $1", kind),
        ("SELECT 1 FROM pg_description WHERE classoid = CAST($1::REGCLASS AS REGCLASS)", "pg_catalog.pg_constraint"),
    ):
        try:
            await connection.fetch(*(("SELECT 1",) if CONTROL else statement))
        except asyncpg.UndefinedObjectError:
            pass
        except Exception as error:
            found.append(f"{statement[0]}: {error}")
    return found


def main():
    assert asyncio.run(failures(Postgres().url)) == []
    expect(asyncio.run(failures(Cluster().url())), [], "statements that fail")


run(main)
