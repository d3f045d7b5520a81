"""Promise: a valid write never fails because of a merge, and a prepared statement reads a parameter as it was described.

Trigger: a prepared write stores one parameter in two columns, and a merge widens one of them.
Right: it goes on working, as in PostgreSQL, or gives the 0A000 on which drivers prepare again. The control widens both.

Status: fixed
"""
import asyncio

import asyncpg
from lib import CONTROL, Cluster, Postgres, expect, rows, run

TABLE = "CREATE TABLE bills (id int PRIMARY KEY, total int, due int)", "INSERT INTO bills VALUES (0, 0, 0)"
WIDEN = "ALTER TABLE bills ALTER total TYPE bigint" + (", ALTER due TYPE bigint" if CONTROL else "")


async def answers(url, widen):
    client = await asyncpg.connect(url)
    insert = await client.prepare("INSERT INTO bills VALUES ($1, $2, $2) RETURNING id")
    await insert.fetchval(1, 5)
    widen()
    got = []
    for key in 2, 3:
        try:
            got.append(await insert.fetchval(key, 5))
        except asyncpg.PostgresError as error:
            got.append(f"{error.sqlstate} {error}")
    return got


def main():
    cluster, postgres = Cluster(shards=1, memory="512MB"), Postgres()
    cluster.sql("production", *TABLE), rows(postgres.connect(), *TABLE)
    right = asyncio.run(answers(postgres.url, lambda: rows(postgres.connect(), WIDEN)))
    got = asyncio.run(answers(cluster.url(), lambda: (cluster.branch("b", WIDEN), cluster.merge("b"))))
    expect(got, right, "the prepared INSERT after the merge")


run(main)
