"""Promise: a prepared statement works across a merge. If it cannot be planned with the described parameter types, "it converts the value exactly, or fails".

Trigger: a merge turns an integer column of postal codes into text, so that it can hold leading zeros. A client that prepared
`DELETE ... WHERE zip = $1` before, as postgres.js does unasked, sends the text 02134.
Right: the row '02134' is deleted, or an error, as in PostgreSQL. Here the row '2134' is deleted. The control prepares after the merge.

Status: fixed
"""

import ctypes

from lib import CONTROL, Bug, Cluster, run

pq = ctypes.CDLL("libpq.so.5")
for name in "PQconnectdb", "PQprepare", "PQdescribePrepared", "PQexecPrepared":
    getattr(pq, name).restype = ctypes.c_void_p


def main():
    cluster = Cluster()
    cluster.sql(
        "production", "CREATE TABLE places (id int PRIMARY KEY, zip int)", "INSERT INTO places VALUES (1, 2134)"
    )
    client = ctypes.c_void_p(pq.PQconnectdb(cluster.url().encode()))

    def prepare():
        pq.PQprepare(client, b"s", b"DELETE FROM places WHERE zip = $1", 0, None)
        pq.PQdescribePrepared(client, b"s")

    if not CONTROL:
        prepare()
    cluster.branch("zeros", "ALTER TABLE places ALTER zip TYPE text")
    cluster.merge("zeros")
    cluster.sql("production", "INSERT INTO places VALUES (2, '02134')")
    if CONTROL:
        prepare()
    pq.PQexecPrepared(client, b"s", 1, (ctypes.c_char_p * 1)(b"02134"), None, None, 0)
    left = cluster.sql("production", "SELECT zip FROM places")
    if ("2134",) not in left:
        raise Bug(f"deleting '02134' deleted '2134', and left {left}")


run(main)
