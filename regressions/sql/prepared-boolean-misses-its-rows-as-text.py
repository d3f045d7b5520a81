"""Promise: if a prepared statement cannot be planned with the described types, "it converts the value exactly, or fails".

Trigger: a merge turns a boolean and a timestamptz column into text. A client that prepared `WHERE paid = $1` and `WHERE at = $1`
before sends `t` and an ISO time, as postgres.js does for those types.
Right: the row, or an error, as in PostgreSQL. Here no row is found. In the control the merge only adds a column.

Status: fixed
"""

import ctypes

from lib import CONTROL, Bug, Cluster, run

pq = ctypes.CDLL("libpq.so.5")
for name in "PQconnectdb", "PQprepare", "PQdescribePrepared", "PQexecPrepared":
    getattr(pq, name).restype = ctypes.c_void_p

TUPLES_OK = 2
SENT = {b"paid": b"t", b"at": b"2024-01-01T10:00:00.000Z"}


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE bills (id int PRIMARY KEY, paid boolean, at timestamptz)",
        "INSERT INTO bills VALUES (1, true, '2024-01-01 10:00Z')",
    )
    client = ctypes.c_void_p(pq.PQconnectdb(cluster.url().encode()))
    for column in SENT:
        pq.PQprepare(client, column, b"SELECT id FROM bills WHERE %s = $1" % column, 0, None)
        pq.PQdescribePrepared(client, column)
    cluster.branch(
        "b", "ALTER TABLE bills " + ("ADD note text" if CONTROL else "ALTER paid TYPE text, ALTER at TYPE text")
    )
    cluster.merge("b")
    missed = []
    for column, value in SENT.items():
        result = ctypes.c_void_p(pq.PQexecPrepared(client, column, 1, (ctypes.c_char_p * 1)(value), None, None, 0))
        if pq.PQresultStatus(result) == TUPLES_OK and pq.PQntuples(result) != 1:
            missed.append(column)
    if missed:
        raise Bug(f"no row and no error for {missed}")


run(main)
