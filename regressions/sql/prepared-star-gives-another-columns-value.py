"""Promise: a prepared statement keeps the columns that were described to its client.

Trigger: a statement with `*` and further columns is prepared, and a merge adds or renames a column under the `*`.
Right: "returns the columns that it had, under their old names" (docs/clients.md), or 0A000 as in PostgreSQL.
The control prepares and runs the same statements without the merge.

Status: fixed
"""

import ctypes

from lib import Bug, CONTROL, Cluster, run


pq = ctypes.CDLL("libpq.so.5")
for name in "PQconnectdb", "PQprepare", "PQdescribePrepared", "PQexecPrepared":
    getattr(pq, name).restype = ctypes.c_void_p
pq.PQgetvalue.restype = pq.PQresultErrorField.restype = ctypes.c_char_p

CASES = {
    "SELECT *, coalesce(tax, 0), coalesce(fee, 0) FROM invoices": ["1", "100", "19", "7", "19", "7"],
    "SELECT *, net + tax, net + fee FROM invoices": ["1", "100", "19", "7", "119", "107"],
    "UPDATE invoices SET net = 100 WHERE id = 1 RETURNING *, net + tax AS gross": ["1", "100", "19", "7", "119"],
    "SELECT * FROM prices": ["1", "5"],
}


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY, net int, tax int, fee int)",
        "CREATE TABLE prices (id int PRIMARY KEY, price int)",
        "INSERT INTO invoices VALUES (1, 100, 19, 7)",
        "INSERT INTO prices VALUES (1, 5)",
    )
    client = ctypes.c_void_p(pq.PQconnectdb(cluster.url().encode()))
    for n, statement in enumerate(CASES):
        pq.PQprepare(client, b"s%d" % n, statement.encode(), 0, None)
        pq.PQdescribePrepared(client, b"s%d" % n)

    if not CONTROL:
        cluster.branch(
            "gross",
            "ALTER TABLE invoices ADD gross int",
            "ALTER TABLE prices RENAME price TO old_price",
            "ALTER TABLE prices ADD price bigint",
        )
        cluster.merge("gross")

    wrong = []
    for n, (statement, right) in enumerate(CASES.items()):
        result = ctypes.c_void_p(pq.PQexecPrepared(client, b"s%d" % n, 0, None, None, None, 0))
        state = pq.PQresultErrorField(result, ord("C"))
        got = state or [
            None if pq.PQgetisnull(result, 0, i) else pq.PQgetvalue(result, 0, i).decode()
            for i in range(pq.PQnfields(result))
        ]
        if got not in (right, b"0A000"):
            wrong.append(f"{statement}: got {got}, right is {right}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
