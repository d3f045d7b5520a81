"""Reading a full audit log kills the catalog's leader.

Promise: the audit log holds the last 10,000 entries with 2,000 characters of each DDL, and `anabranch audit` shows them; a node
stays within its memory; overload gives back-pressure or an error, and no node dies.
Trigger: 10,000 migrations of 2,000 characters, on a catalog of the size that `up` gives it, and then `anabranch audit`.
Right: the log is listed, and the catalog lives. The control's migrations are short.

Status: fixed
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    padding = "" if CONTROL else "/* " + "why " * 500 + "*/"

    def dead():
        return "OutOfMemoryError" in open(f"{cluster.dir}/logs/catalog-1.log").read()

    def migrate(n):
        cluster.branch(f"b{n}")
        connection = cluster.connect(f"b{n}")
        for i in range(1250):
            try:
                rows(connection, f"COMMENT ON TABLE t IS {padding} 'step {i}'")
            except psycopg2.Error:
                expect(dead(), False, f"the catalog ran out of memory after about {8 * i} migrations")
                raise

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(migrate, range(8)))
    for readers in (1, 1, 2, 4):
        with ThreadPoolExecutor(readers) as pool:
            print(list(pool.map(lambda _: cluster.cli("audit")[0], range(readers))))
        expect(dead(), False, f"the catalog ran out of memory under {readers} `audit` at once")


run(main)
