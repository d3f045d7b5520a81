"""A statement that fails changes nothing.

Trigger: a lone COPY exports rows and deletes them, and its FORCE_QUOTE names a column that the query does not give.
Right: as in PostgreSQL, it fails and the rows stay.
The control runs it between BEGIN and COMMIT.

Status: fixed
"""

import io

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run

EXPORT = """COPY (WITH old AS (DELETE FROM events RETURNING *) SELECT * FROM old)
            TO STDOUT (FORMAT csv, FORCE_QUOTE (notes))"""


def main():
    client, file, code = Cluster(shards=2).connect(), io.StringIO(), None
    rows(
        client,
        "CREATE TABLE events (id int PRIMARY KEY, note text)",
        "INSERT INTO events SELECT n, 'note' FROM generate_series(1, 100) n",
        "BEGIN" if CONTROL else "SELECT 1",
    )
    try:
        client.cursor().copy_expert(EXPORT, file)
    except psycopg2.Error as error:
        code = error.pgcode
    assert code and not file.getvalue(), (code, file.getvalue())
    left = rows(client, "COMMIT", "SELECT count(*) FROM events")
    expect(left, [(100,)], f"rows left after a COPY that got {code} and sent nothing")


run(main)
