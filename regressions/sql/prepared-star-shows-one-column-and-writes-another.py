"""Promise: a prepared statement works across a swap, or fails with 0A000.

Trigger: a merge renames a column and adds another under its name, as in `RENAME balance TO old_balance; ADD balance bigint USING old_balance`.
A prepared `SELECT *` or `RETURNING *` then shows the renamed column as `balance`, while WHERE, SET and ORDER BY mean the new one.
Right: PostgreSQL's 0A000, or rows that agree with the statement. Here `SET balance = 110 RETURNING *` shows 100,
and a client that reads the row and writes it back loses every deposit but the last, with no error.
Cause: `Reshaper.find` follows a described column by its id even when its name now belongs to another column.
In the control the new column has another name.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run
from wire import PreparingClient


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production", "CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)"
    )
    client = PreparingClient(cluster.url())
    read = client.prepare(b"SELECT * FROM accounts WHERE id = 1 FOR UPDATE")
    write = client.prepare(b"UPDATE accounts SET balance = $1 WHERE id = 1 RETURNING *")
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
