"""Drivers get from the protocol what they get from PostgreSQL.

Triggers: asyncpg reads pg_index.indoption, as SQLAlchemy's get_indexes does; a binary COPY TO is read a message at a
time, as psycopg 3's Copy.rows() does. The control only reads a row.

Status: fixed
"""
import asyncio

import asyncpg
from lib import CONTROL, Cluster, Postgres, expect, rows, run


class Messages(list):
    write = list.append


async def index_options(url):
    try:
        await (await asyncpg.connect(url)).fetch("SELECT indoption FROM pg_index")
        return "read"
    except Exception as error:
        return str(error)


def answers(server, url):
    client, sent = server.connect(), Messages()
    found = rows(client, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", "SELECT * FROM t")
    if CONTROL:
        return found
    client.cursor().copy_expert("COPY t TO STDOUT (FORMAT binary)", sent)
    return {"indoption": asyncio.run(index_options(url)), "COPY's messages": [*map(len, sent)]}


def main():
    cluster, postgres = Cluster(shards=1, memory="512MB"), Postgres()
    expect(answers(cluster, cluster.url()), answers(postgres, postgres.url), "the answers")


run(main)
