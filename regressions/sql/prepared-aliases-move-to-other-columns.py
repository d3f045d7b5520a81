"""Promise: a prepared statement fails with 0A000 if, after a merge, a list of aliases would go by other columns.

Trigger: a prepared statement names the columns of a star by a list of aliases, and selects one of them.
A merge replaces a column by a wider one of the same name and values, which now stands last.
Right: the statement gives what it gave before, or fails with 0A000.
The control leaves the merge out.

Status: fixed
"""

import asyncio

import asyncpg

from lib import CONTROL, Cluster, expect, run

QUERY = "SELECT received FROM (SELECT * FROM invoices) i (number, billed, received) WHERE number = 1"


async def play():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY, amount int, paid int)",
        "INSERT INTO invoices VALUES (1, 1000, 5)",
    )
    actions = "ADD wide bigint USING amount", "DROP amount", "RENAME wide TO amount"
    cluster.branch("widen", *(f"ALTER TABLE invoices {action}" for action in actions))
    client = await asyncpg.connect(cluster.url(), ssl=False)
    statement = await client.prepare(QUERY)
    assert await statement.fetchval() == 5
    if not CONTROL:
        cluster.merge("widen")
    try:
        expect(await statement.fetchval(), 5, "what was received")
    except asyncpg.FeatureNotSupportedError:
        pass


run(lambda: asyncio.run(play()))
