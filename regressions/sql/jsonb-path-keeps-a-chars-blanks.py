"""Promise: a supported statement gives PostgreSQL's result.

Trigger: a path into jsonb is an ARRAY[...] of char(n), of integers or of booleans.
Right: a char loses its trailing blanks, and the others are refused. Here the first reads another key, and the others are taken as texts.
Cause: `GatewayTerms.withPath` printed each element, whatever its type.
In the control the elements are texts.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run

PATHS = ["'ab'", "'1'"] if CONTROL else ["'ab'::char(3)", "1", "true"]


def read(connection, path):
    try:
        return rows(connection, f"""SELECT '{{"ab": 1, "ab ": 2, "1": 3, "t": 4}}'::jsonb #> ARRAY[{path}]""")
    except psycopg2.Error as error:
        return error.pgcode


def main():
    ours, theirs = Cluster(shards=1, memory="512MB").connect(), Postgres().connect()
    expect([read(ours, path) for path in PATHS], [read(theirs, path) for path in PATHS], "the values")


run(main)
