"""Promise: a prepared statement works across a swap; with a column added under `*` it "returns the columns that it had".

Trigger: a merge adds a column. Statements that were prepared before sort by a position after `*`, or take a UNION of `*`.
Right: the rows that they gave before, or PostgreSQL's 0A000. Here they sort by, and are distinct by, a column that the client never sees.
In the control the merge adds an index.

Status: fixed
"""

import ctypes

from lib import CONTROL, Cluster, expect, run

pq = ctypes.CDLL("libpq.so.5")
for name in "PQconnectdb", "PQprepare", "PQdescribePrepared", "PQexecPrepared":
    getattr(pq, name).restype = ctypes.c_void_p
pq.PQgetvalue.restype = ctypes.c_char_p

TUPLES_OK = 2
QUERIES = {
    b"cheapest": b"SELECT *, net + tax FROM bills ORDER BY 4 LIMIT 1",
    b"union": b"SELECT * FROM bills UNION SELECT * FROM old_bills ORDER BY 1",
}


def main():
    cluster = Cluster(shards=1, memory="512MB")
    tables = ("bills", "old_bills")
    for table in tables:
        cluster.sql(
            "production",
            f"CREATE TABLE {table} (id int PRIMARY KEY, net int, tax int)",
            f"INSERT INTO {table} VALUES (1, 200, 20), (2, 100, 10)",
        )
    client = ctypes.c_void_p(pq.PQconnectdb(cluster.url().encode()))

    def ids(name):
        result = ctypes.c_void_p(pq.PQexecPrepared(client, name, 0, None, None, None, 0))
        if pq.PQresultStatus(result) != TUPLES_OK:
            return None
        return [int(pq.PQgetvalue(result, row, 0)) for row in range(pq.PQntuples(result))]

    for name, text in QUERIES.items():
        pq.PQprepare(client, name, text, 0, None)
        pq.PQdescribePrepared(client, name)
    before = {name: ids(name) for name in QUERIES}
    added = [f"ALTER TABLE {table} ADD n int USING id + {len(table)}" for table in tables]
    cluster.branch("b", *(["CREATE INDEX ON bills (net)"] if CONTROL else added))
    cluster.merge("b")
    after = {name: ids(name) for name in QUERIES}
    expect({name: before[name] if rows is None else rows for name, rows in after.items()}, before, "the ids")


run(main)
