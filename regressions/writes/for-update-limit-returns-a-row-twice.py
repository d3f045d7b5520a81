"""SELECT ... LIMIT n FOR UPDATE returns one row twice and misses another, if their keys change while it waits.

Promise: FOR UPDATE follows a row whose key changes, once.
Trigger: a transaction moves each stop of a route one place on (B from 2 to 3, A from 1 to 2), and the query waits for it.
Right: A at 2 and B at 3, as in PostgreSQL.
Control: the same query without LIMIT. With the argument `postgres` it runs on PostgreSQL.

Status: fixed
"""

import sys
import threading
import time

from lib import CONTROL, Cluster, Postgres, expect, rows, run


def main():
    server = Postgres() if "postgres" in sys.argv else Cluster(shards=2)
    mover, reader = server.connect(), server.connect()
    rows(
        mover,
        "CREATE TABLE stops (route int, place int, name text, PRIMARY KEY (route, place))",
        "INSERT INTO stops VALUES (1, 1, 'A'), (1, 2, 'B')",
        "BEGIN",
        "UPDATE stops SET place = 3 WHERE route = 1 AND place = 2",
        "UPDATE stops SET place = 2 WHERE route = 1 AND place = 1",
    )
    query, got = f"SELECT name, place FROM stops ORDER BY name {'' if CONTROL else 'LIMIT 10'} FOR UPDATE", []
    thread = threading.Thread(target=lambda: got.extend(rows(reader, "BEGIN", query)), daemon=True)
    thread.start()
    time.sleep(2)
    rows(mover, "COMMIT")
    thread.join(30)
    expect(got, [("A", 2), ("B", 3)], query)


run(main)
