"""Promise: an UPDATE that waited for a changed row computes its SET again, as in PostgreSQL.

Trigger: SET tries an advisory lock, or has a correlated subquery with SKIP LOCKED. Another transaction holds that
lock and has updated the row, and then commits.
Right: the value is computed after the wait, when the lock is free.
The control's other transaction also changes the column that SET reads.

Status: fixed
"""
import threading
import time

from lib import CONTROL, Cluster, expect, rows, run

VALUES = [
    "pg_try_advisory_xact_lock(queue)::int",
    "(SELECT id FROM jobs WHERE jobs.queue = workers.queue LIMIT 1 FOR UPDATE SKIP LOCKED)",
]


def race(server, value):
    first, second, got = server.connect(), server.connect(), []
    rows(first, f"UPDATE workers SET queue = {0 if CONTROL else 1}", "BEGIN")
    rows(first, "SELECT pg_advisory_xact_lock(1)", "SELECT * FROM jobs FOR UPDATE")
    rows(first, "UPDATE workers SET job = 0, queue = 1")
    update = f"UPDATE workers SET job = {value} WHERE id = 1 RETURNING job"
    waiter = threading.Thread(target=lambda: got.extend(rows(second, update)))
    waiter.start()
    time.sleep(3)
    rows(first, "COMMIT")
    waiter.join()
    return got


def answers(server):
    rows(
        server.connect(),
        "CREATE TABLE workers (id int PRIMARY KEY, queue int, job int)",
        "CREATE TABLE jobs (id int PRIMARY KEY, queue int)",
        "INSERT INTO workers VALUES (1, 1, NULL)",
        "INSERT INTO jobs VALUES (7, 1)",
    )
    return [race(server, value) for value in VALUES]


def main():
    # PostgreSQL is no judge here: it once gave 0, probably waking the waiter before it had freed the other lock.
    expect(answers(Cluster(shards=1)), [[(1,)], [(7,)]], "the new values")


run(main)
