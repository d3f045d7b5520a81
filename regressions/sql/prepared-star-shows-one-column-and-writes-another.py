"""Promise (C2, Q1): a prepared statement works across a swap, or fails with 0A000.

Trigger: a merge renames a column and adds another under its name, as in `RENAME balance TO old_balance; ADD balance bigint USING old_balance`.
A prepared `SELECT *` or `RETURNING *` then shows the renamed column as `balance`, while WHERE, SET and ORDER BY mean the new one.
Right: PostgreSQL's 0A000, or rows that agree with the statement. Here `SET balance = 110 RETURNING *` shows 100,
and a client that reads the row and writes it back loses every deposit but the last, with no error.
Cause: `Reshaper.find` follows a described column by its id even when its name now belongs to another column.
In the control the new column has another name.

Status: fixed
"""

import ctypes

from lib import CONTROL, Cluster, expect, run

pq = ctypes.CDLL("libpq.so.5")
for name in "PQconnectdb", "PQprepare", "PQdescribePrepared", "PQexecPrepared":
    getattr(pq, name).restype = ctypes.c_void_p
pq.PQgetvalue.restype = ctypes.c_char_p


def prepare(client, text):
    """Gives a function that runs the statement, and returns one column of its rows, or None for an error."""
    name = str(hash(text)).encode()
    pq.PQprepare(client, name, text, 0, None)
    pq.PQdescribePrepared(client, name)

    def execute(column, *values):
        sent = (ctypes.c_char_p * len(values))(*(str(value).encode() for value in values))
        result = ctypes.c_void_p(pq.PQexecPrepared(client, name, len(values), sent, None, None, 0))
        if pq.PQresultStatus(result) != 2:
            return None
        return [int(pq.PQgetvalue(result, row, column)) for row in range(pq.PQntuples(result))]

    return execute


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production", "CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)"
    )
    client = ctypes.c_void_p(pq.PQconnectdb(cluster.url().encode()))
    read = prepare(client, b"SELECT * FROM accounts WHERE id = 1 FOR UPDATE")
    write = prepare(client, b"UPDATE accounts SET balance = $1 WHERE id = 1 RETURNING *")
    edits = ["RENAME balance TO old_balance", "ADD balance bigint USING old_balance"]
    cluster.branch(
        "b", *(f"ALTER TABLE accounts {edit}" for edit in (["ADD other bigint USING balance"] if CONTROL else edits))
    )
    cluster.merge("b")
    deposited, returned = [100], [100]
    for _ in range(3):
        balance = read(1)
        shown = balance and write(1, balance[0] + 10)
        if shown:
            deposited.append(deposited[-1] + 10)
            returned += shown
    stored = cluster.sql("production", "SELECT balance FROM accounts")[0][0]
    expect((returned, stored), (deposited, deposited[-1]), "the balances returned, and the one stored")


run(main)
