"""A transaction that is open when a merge adds a foreign key fails only if it would leave an orphan.

Trigger: its child has a parent, which another transaction holds FOR UPDATE for two seconds while it commits.
Right: the COMMIT waits, and succeeds.
The control runs one more write before the COMMIT.

Status: fixed
"""

import threading

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster(shards=1)
    holder, writer = cluster.connect(), cluster.connect()
    rows(
        holder,
        "CREATE TABLE accounts (id int PRIMARY KEY)",
        "CREATE TABLE charges (id int PRIMARY KEY, account int)",
        "INSERT INTO accounts VALUES (1)",
    )
    cluster.branch("key", "ALTER TABLE charges ADD FOREIGN KEY (account) REFERENCES accounts")
    rows(writer, "BEGIN", "INSERT INTO charges VALUES (1, 1)")
    cluster.merge("key")
    rows(holder, "BEGIN", "SELECT * FROM accounts FOR UPDATE")
    threading.Timer(2, rows, (holder, "COMMIT")).start()
    try:
        rows(writer, "INSERT INTO charges VALUES (2, NULL)" if CONTROL else "SELECT 1", "COMMIT")
    except psycopg2.errors.SerializationFailure as error:
        raise Bug(f"a transaction without an orphan got 40001: {error.diag.message_detail}")


run(main)
