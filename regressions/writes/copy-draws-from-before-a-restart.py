"""Once RESTART has returned, no gateway gives a lower value.

A COPY is open. The sequence is restarted at 1,000,000, and rows are loaded with their own ids below that.
The rows that the COPY is sent seconds later must get ids from 1,000,000 on. With `control`, setval moves the sequence.

Status: fixed
"""
import time

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster()
    admin, loader = cluster.connect(), cluster.connect()
    rows(admin, "CREATE SEQUENCE ids", "CREATE TABLE events (id bigint DEFAULT nextval('ids'), source text)")
    rows(admin, "SET anabranch.loading = on")

    def pieces():
        yield "before\n" * 100
        time.sleep(2)
        rows(admin, "SELECT setval('ids', 999999)" if CONTROL else "ALTER SEQUENCE ids RESTART WITH 1000000")
        rows(admin, "INSERT INTO events SELECT g, 'loaded' FROM generate_series(1001, 2000) g")
        time.sleep(3)
        yield "after\n" * 3000

    class Source:
        left = pieces()

        def read(self, _):
            return next(self.left, "")

    loader.cursor().copy_expert("COPY events (source) FROM STDIN", Source())
    low = rows(admin, "SELECT count(*) FROM events WHERE source = 'after' AND id < 1000000")[0][0]
    twice = rows(admin, "SELECT count(*) - count(DISTINCT id) FROM events")[0][0]
    expect((low, twice), (0, 0), "ids given below the restart, and repeated ids")


run(main)
