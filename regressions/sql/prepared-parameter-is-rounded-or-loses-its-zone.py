"""Promise: a prepared statement keeps the parameter types that were described to its client.

Trigger: a merge widens integer to numeric, date to timestamptz and timestamp to timestamptz. The application prepares its
statements, and is told those types. The merge is reverted. (A merge that narrows the columns does the same.)
Right: what PostgreSQL does after the same ALTER: a parameter is still read as its described type. A clean refusal (22003 or
0A000) would do too. The control leaves the revert out.

Status: fixed
"""

import ctypes
import struct

from lib import Bug, CONTROL, Cluster, Postgres, rows, run


pq = ctypes.CDLL("libpq.so.5")
for name in "PQconnectdb", "PQprepare", "PQdescribePrepared", "PQexecPrepared":
    getattr(pq, name).restype = ctypes.c_void_p
pq.PQresultErrorField.restype = ctypes.c_char_p

TABLE = [
    "CREATE TABLE charges (id int PRIMARY KEY, amount int, due date, paid timestamp)",
    "INSERT INTO charges VALUES (1, 20, '2024-01-01', NULL), (2, 5, '2024-01-31', NULL), (3, 5, '2024-01-01', NULL)",
]
WIDEN = "ALTER TABLE charges ALTER amount TYPE numeric, ALTER due TYPE timestamptz, ALTER paid TYPE timestamptz"
NARROW = "ALTER TABLE charges ALTER amount TYPE int, ALTER due TYPE date, ALTER paid TYPE timestamp"
# The statement, its parameter (bytes are binary), and a query that shows what it did.
CASES = [
    (
        "DELETE FROM charges WHERE amount = $1",
        struct.pack("!6h", 2, 0, 0, 1, 19, 6000),  # 19.6
        "SELECT count(*) FROM charges WHERE id = 1",
    ),
    ("DELETE FROM charges WHERE due >= $1", "2024-01-31T12:00:00Z", "SELECT count(*) FROM charges WHERE id = 2"),
    (
        "UPDATE charges SET paid = $1 WHERE id = 3",
        "2024-01-01T13:00:00+01:00",
        "SELECT paid::timestamp::text FROM charges WHERE id = 3",
    ),
]


def play(url, sql, narrow):
    client = ctypes.c_void_p(pq.PQconnectdb(url.encode()))
    for n, (statement, _, _) in enumerate(CASES):
        pq.PQprepare(client, b"s%d" % n, statement.encode(), 0, None)
        pq.PQdescribePrepared(client, b"s%d" % n)
    if not CONTROL:
        narrow()
    outcomes = []
    for n, (_, value, check) in enumerate(CASES):
        binary = isinstance(value, bytes)
        raw = value if binary else value.encode()
        result = pq.PQexecPrepared(
            client,
            b"s%d" % n,
            1,
            (ctypes.c_char_p * 1)(raw),
            (ctypes.c_int * 1)(len(raw)),
            (ctypes.c_int * 1)(binary),
            0,
        )
        outcomes.append(pq.PQresultErrorField(ctypes.c_void_p(result), ord("C")) or sql(check)[0][0])
    return outcomes


def main():
    postgres = Postgres()
    reference = postgres.connect()
    rows(reference, *TABLE, WIDEN)
    right = play(postgres.url, lambda q: rows(reference, q), lambda: rows(reference, NARROW))

    cluster = Cluster()
    cluster.sql("production", *TABLE)
    cluster.branch("wider", WIDEN)
    cluster.merge("wider")
    got = play(cluster.url(), lambda q: cluster.sql("production", q), lambda: cluster.must("merge", "revert", "wider"))

    wrong = [
        f"after {case[0]}, {case[2]} gives {a!r}, PostgreSQL {b!r}"
        for case, a, b in zip(CASES, got, right)
        if a not in (b, b"22003", b"0A000")
    ]
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
