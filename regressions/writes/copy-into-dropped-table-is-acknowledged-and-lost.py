"""A COPY into a table that a merge has dropped is acknowledged, and its rows are in no table.

Promise (docs/clients.md, COPY): a COPY that is running when a merge swaps "fails with 40001, and stores nothing ...
if the table is dropped". And no acknowledged production write is lost by a merge.

Trigger: a COPY has begun, and a merge with the default --keep drops its table and creates a new one of that name.
The COPY sends its rows after `merge apply` has returned.

Right: the COPY fails with 40001, so that the client runs it again; or it succeeds and its rows can be read.
The control merges with --keep 0, where the COPY does get 40001.

Status: fixed
"""

import threading

import psycopg2

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    table = "CREATE TABLE imports (id int PRIMARY KEY, note text)"
    cluster.sql("production", table, "INSERT INTO imports VALUES (0, 'old')")
    cluster.branch("fresh", "DROP TABLE imports", table)
    started, merged, outcome = threading.Event(), threading.Event(), []

    class Source:
        parts = ["".join(f"{i}\tnew\n" for i in range(1, 101)), ""]

        def read(self, size):
            started.set()
            merged.wait(120)
            return self.parts.pop(0)

    def copy():
        try:
            cursor = cluster.connect().cursor()
            cursor.copy_expert("COPY imports FROM STDIN", Source())
            outcome.append(f"COPY {cursor.rowcount}")
        except psycopg2.Error as error:
            outcome.append(error.pgcode)

    thread = threading.Thread(target=copy)
    thread.start()
    started.wait(60)
    cluster.merge("fresh", *(["--keep", "0"] if CONTROL else []))
    expect(cluster.sql("production", "SELECT count(*) FROM imports"), [(0,)], "the new table")
    merged.set()
    thread.join()
    count = cluster.sql("production", "SELECT count(*) FROM imports")[0][0]
    print(f"the COPY answered {outcome[0]}, and imports has {count} rows")
    if outcome[0].startswith("COPY"):
        expect(count, 100, f"rows of imports after the acknowledged {outcome[0]}")
    else:
        expect((outcome[0], count), ("40001", 0), "the failed COPY")


run(main)
