"""The right side of #>, #>>, #-, ?| and ?& is text[]. It is described to clients, and printed in dumps, as text.

Status: fixed
"""
import asyncio
import subprocess

import asyncpg

from lib import CONTROL, Bug, Cluster, Postgres, run

PARAMETER = "$1::text[]" if CONTROL else "$1"
RIGHT = {"#>": "1", "#>>": "1", "#-": '{"a": {}}', "?|": True, "?&": False}


async def ask(url, wrong):
    connection = await asyncpg.connect(url, ssl=False)
    for operator, right in RIGHT.items():
        try:
            got = await connection.fetchval(f"SELECT body {operator} {PARAMETER} FROM forms", ["a", "b"])
        except Exception as error:
            got = error
        if got != right:
            wrong.append(f"body {operator} $1 with a list: got {got!r}, right is {right!r}")


def main():
    cluster, postgres, wrong = Cluster(), Postgres(), []
    keys = "ARRAY['a']" if CONTROL else "required"
    cluster.sql(
        "production",
        f"CREATE TABLE forms (id int PRIMARY KEY, required text[], body jsonb CHECK (body ?& {keys}))",
        """INSERT INTO forms VALUES (1, '{a}', '{"a": {"b": 1}}')""",
    )
    asyncio.run(ask(cluster.url(), wrong))
    dump = subprocess.run(["pg_dump", cluster.url()], check=True, capture_output=True, text=True).stdout
    load = subprocess.run(
        ["psql", postgres.url, "-X", "-v", "ON_ERROR_STOP=1"], input=dump, capture_output=True, text=True
    )
    if load.returncode:
        wrong.append(f"the dump does not load into PostgreSQL: {load.stderr.splitlines()[0]}")
    print(*wrong, sep="\n")
    if wrong:
        raise Bug(f"{len(wrong)} of 6 uses of a text[] fail")


run(main)
