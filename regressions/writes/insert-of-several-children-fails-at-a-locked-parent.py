"""A new child waits for its parent's lock, as in PostgreSQL. 55P03 is for NOWAIT and lock_timeout.

Trigger: a transaction holds one account FOR UPDATE for two seconds. Another inserts charges for several accounts, on several shards, in one INSERT.
Right: the INSERT waits, and succeeds.
The control inserts one charge, for the locked account.

Status: fixed
"""

import threading

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=2)
    holder, writer = cluster.connect(), cluster.connect()
    rows(
        holder,
        "CREATE TABLE accounts (id int PRIMARY KEY)",
        "CREATE TABLE charges (account int REFERENCES accounts, id int, PRIMARY KEY (account, id))",
        "INSERT INTO accounts SELECT generate_series(1, 8)",
        "BEGIN",
        "SELECT * FROM accounts WHERE id = 1 FOR UPDATE",
    )
    threading.Timer(2, rows, (holder, "COMMIT")).start()
    try:
        rows(writer, "INSERT INTO charges VALUES " + ", ".join(f"({n}, 1)" for n in range(1, 2 if CONTROL else 9)))
        outcome = "inserted"
    except psycopg2.Error as error:
        outcome = f"{error.pgcode} {error.diag.message_primary}"
    expect(outcome, "inserted", "an INSERT with no lock_timeout")


run(main)
