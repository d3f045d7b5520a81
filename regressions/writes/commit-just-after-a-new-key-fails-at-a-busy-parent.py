"""A transaction that is open when a foreign key is added fails only if it would leave an orphan.

Trigger: it has written on two shards, and commits within a second of that. In between, another gateway adds the key,
and locks a parent for two seconds.
Right: the COMMIT waits, and succeeds. The control waits a second before the COMMIT.

Status: open, unchecked
"""
import threading
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster(gateways=2)
    holder, writer = cluster.connect(), cluster.connect(gateway=2)
    rows(holder, "CREATE TABLE accounts (id int PRIMARY KEY)", "INSERT INTO accounts SELECT generate_series(1, 9)")
    rows(holder, "SET anabranch.loading = on")
    for turn in range(5):
        rows(holder, f"CREATE TABLE charges{turn} (id int PRIMARY KEY)")
        rows(writer, "BEGIN", f"INSERT INTO charges{turn} SELECT generate_series(1, 9)")
        rows(holder, f"ALTER TABLE charges{turn} ADD FOREIGN KEY (id) REFERENCES accounts")
        rows(holder, "BEGIN", "SELECT * FROM accounts WHERE id = 1 FOR UPDATE")
        time.sleep(1.1 if CONTROL else 0)
        release = threading.Timer(2, rows, (holder, "COMMIT"))
        release.start()
        try:
            rows(writer, "COMMIT")
        except psycopg2.errors.SerializationFailure as error:
            raise Bug(f"a transaction without an orphan got 40001: {error.diag.message_detail}")
        release.join()


run(main)
