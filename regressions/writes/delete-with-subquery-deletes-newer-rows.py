"""A write and its own subquery read at two instants, so a DELETE removes rows that no instant would let it remove.

Promise: a statement reads at one instant, subqueries included, and never sees part of a transaction.
Trigger: one client publishes price lists. Each transaction inserts the rows of a new version and points `current_list` at it.
Another client clears out the others: DELETE FROM prices WHERE version <> (SELECT version FROM current_list).
Right: at every instant the newest rows are the current ones, so they are never deleted, as in PostgreSQL.
Control: the two clients take turns. With the argument `postgres` the same race runs on PostgreSQL.

Status: fixed
"""

import sys
import threading
import time

from lib import Bug, CONTROL, Cluster, Postgres, rows, run


CLEAN = "DELETE FROM prices WHERE version <> (SELECT version FROM current_list WHERE id = 1)"


def main():
    server = Postgres() if "postgres" in sys.argv else Cluster(shards=2)
    publisher, cleaner = server.connect(), server.connect()
    rows(
        publisher,
        "CREATE TABLE prices (item int, version int, PRIMARY KEY (item, version))",
        "CREATE TABLE current_list (id int PRIMARY KEY, version int)",
        "INSERT INTO current_list VALUES (1, 0)",
    )
    done, end = threading.Event(), time.time() + 60

    def clean():
        while not done.is_set() and time.time() < end:
            rows(cleaner, CLEAN)

    thread = threading.Thread(target=clean, daemon=True)
    if not CONTROL:
        thread.start()
    lost, version = [], 0
    while version < 300 and time.time() < end:
        version += 1
        rows(
            publisher,
            "BEGIN",
            f"INSERT INTO prices SELECT g, {version} FROM generate_series(1, 8) g",
            f"UPDATE current_list SET version = {version} WHERE id = 1",
            "COMMIT",
        )
        if CONTROL:
            rows(cleaner, CLEAN)
        time.sleep(0.03)
        if rows(publisher, f"SELECT count(*) FROM prices WHERE version = {version}") != [(8,)]:
            lost.append(version)
    done.set()
    if lost:
        raise Bug(
            f"the committed rows of the current version were deleted for {len(lost)} of {version} versions, first {lost[:5]}"
        )


run(main)
