"""Promise: idle_in_transaction_session_timeout ends only a session that is idle.

Trigger: with the timeout at 1 s, a COPY FROM STDIN in a transaction gets its rows from a source that pauses for 2 s.
Right: as in PostgreSQL, the COPY is running, so it loads its 3 rows. The control leaves the pause out.

Status: fixed
"""

import time

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run


class Source:
    sent = 0

    def read(self, size):
        self.sent += 1
        time.sleep(2 if self.sent == 2 and not CONTROL else 0)
        return f"{self.sent}\n" if self.sent <= 3 else ""


def play(server):
    connection = server.connect()
    rows(
        connection,
        "CREATE TABLE charges (id int PRIMARY KEY)",
        "SET idle_in_transaction_session_timeout = '1s'",
        "BEGIN",
    )
    try:
        connection.cursor().copy_expert("COPY charges FROM STDIN", Source())
        return rows(connection, "COMMIT", "SELECT count(*) FROM charges")[0][0]
    except psycopg2.Error as error:
        return " ".join(str(error).split())


def main():
    expect(play(Cluster()), play(Postgres()), "rows loaded")


run(main)
