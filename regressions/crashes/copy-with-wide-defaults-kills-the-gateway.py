"""A COPY needs bounded memory, however wide the defaults of the columns that it leaves out. No statement ends a node.

Trigger: 8 KB of COPY data go to a table with a default of 100 KB, whose key draws from a named sequence.
Right: the rows are loaded, as in release 0.4.0, and another connection to the gateway lives on.
The control's key is a serial column.

Status: fixed
"""

import io

import psycopg2

from lib import CONTROL, Bug, Cluster, expect, rows, run

KEY = "bigserial" if CONTROL else "bigint DEFAULT nextval('ids')"


def main():
    cluster = Cluster()
    loader, other = cluster.connect(), cluster.connect()
    rows(
        loader,
        "CREATE SEQUENCE ids",
        f"CREATE TABLE sheets (id {KEY} PRIMARY KEY, owner int, cells text DEFAULT repeat('0', 100000))",
    )
    try:
        loader.cursor().copy_expert("COPY sheets (owner) FROM STDIN", io.StringIO("1\n" * 4000))
    except psycopg2.Error as error:
        try:
            rows(other, "SELECT 1")
            fate = "lives"
        except psycopg2.Error:
            fate = "is lost too"
        raise Bug(f"the COPY gave {error.pgcode}, {str(error).splitlines()[0]}; another connection {fate}")
    expect(rows(other, "SELECT count(*) FROM sheets"), [(4000,)], "the rows")


run(main)
