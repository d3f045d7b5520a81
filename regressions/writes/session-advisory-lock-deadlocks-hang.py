"""A deadlock that includes a session's advisory lock is never found, and a session can wait for its own lock.

Promise: a deadlock fails one statement with 40P01, in about a second. Advisory locks work as in PostgreSQL.
Triggers: (1) two sessions take two advisory locks in opposite orders; (2) one holds an advisory lock and wants a row,
the other holds the row and wants the lock; (3) one session takes pg_advisory_xact_lock(k) and then pg_advisory_lock(k);
(4) a session takes both in the other order, and gives up the session's lock while its transaction is still open.
Right: 40P01 in (1) and (2); no wait in (3); in (4) the transaction keeps the lock.
Control: transaction locks alone. With the argument `postgres` it runs on PostgreSQL.

Status: fixed
"""

import sys
import threading

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run


LOCK = "pg_advisory_xact_lock" if CONTROL else "pg_advisory_lock"


def any_ends(*waits):
    """Starts the statements, and returns whether one of them ends within 15 s."""
    ended = threading.Event()

    def attempt(connection, statement):
        try:
            rows(connection, statement)
        except psycopg2.Error:
            pass
        ended.set()

    for wait in waits:
        threading.Thread(target=attempt, args=wait, daemon=True).start()
    return ended.wait(15)


def main():
    server = Postgres() if "postgres" in sys.argv else Cluster(shards=2)
    a, b, c, d, e, f, g = (server.connect() for _ in range(7))
    rows(a, "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0)")
    wrong = []
    rows(a, "BEGIN", f"SELECT {LOCK}(1)")
    rows(b, "BEGIN", f"SELECT {LOCK}(2)")
    if not any_ends((a, f"SELECT {LOCK}(2)"), (b, f"SELECT {LOCK}(1)")):
        wrong.append("two advisory locks in opposite orders hang")
    rows(c, "BEGIN", f"SELECT {LOCK}(3)")
    rows(d, "BEGIN", "UPDATE t SET v = 1")
    if not any_ends((c, "UPDATE t SET v = 2"), (d, "SELECT pg_advisory_xact_lock(3)")):
        wrong.append("an advisory lock and a row in opposite orders hang")
    rows(e, "BEGIN", "SELECT pg_advisory_xact_lock(4)")
    if not any_ends((e, f"SELECT {LOCK}(4)")):
        wrong.append("a session waits for its own lock")
    rows(f, "BEGIN", f"SELECT {LOCK}(5)", "SELECT pg_advisory_xact_lock(5)", "SELECT pg_advisory_unlock(5)")
    if rows(g, "SELECT pg_try_advisory_xact_lock(5)") != [(False,)]:
        wrong.append("two transactions hold one pg_advisory_xact_lock")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
