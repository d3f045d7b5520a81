"""Promise: a supported statement gives PostgreSQL's result.

Trigger: a char(n) column is matched with `LIKE ANY (ARRAY[$1, $2])`, `NOT LIKE ALL` or `~ ANY`.
Right: the pattern meets the padded value, as with `LIKE $1`. Here it meets the value without its blanks, so other rows are read or deleted.
Cause: since 4b208a0c `Binder.quantified` casts a char to text for every operator, though PostgreSQL's pattern operators take a char as it is.
In the control the patterns are cast to text.

Status: fixed
"""

import ctypes

from lib import CONTROL, Cluster, Postgres, expect, rows, run

pq = ctypes.CDLL("libpq.so.5")
pq.PQconnectdb.restype = pq.PQexecParams.restype = ctypes.c_void_p
pq.PQgetvalue.restype = ctypes.c_char_p
LIST = "ARRAY[$1::text, $2::text]" if CONTROL else "ARRAY[$1, $2]"


def play(connection, url):
    rows(
        connection,
        "CREATE TABLE t (id int PRIMARY KEY, c char(4))",
        "INSERT INTO t VALUES (1, 'ab'), (2, 'cd'), (3, 'wxyz')",
    )
    client = ctypes.c_void_p(pq.PQconnectdb(url.encode()))
    found = {}
    for operator, *patterns in ("LIKE ANY", b"ab__", b"%d"), ("NOT LIKE ALL", b"ab__", b"%d"), ("~ ANY", b"b $", b"d$"):
        text = f"SELECT id FROM t WHERE c {operator} ({LIST}) ORDER BY id".encode()
        result = ctypes.c_void_p(
            pq.PQexecParams(client, text, 2, None, (ctypes.c_char_p * 2)(*patterns), None, None, 0)
        )
        assert pq.PQresultStatus(result) == 2, text
        found[operator] = [int(pq.PQgetvalue(result, row, 0)) for row in range(pq.PQntuples(result))]
    return found


def main():
    postgres, cluster = Postgres(), Cluster(shards=1, memory="512MB")
    expect(play(cluster.connect(), cluster.url()), play(postgres.connect(), postgres.url), "the ids")


run(main)
