"""Promise: a branch's edit, and a production row that suits it badly, never stall the feed or other branches.

Trigger, with no fault: a branch has an index on ln(x), where x is numeric. Production stores 1e-9000 in x. PostgreSQL
computes that logarithm at once. Right: an unrelated branch goes on answering and being fed.
With `control` production stores 1e-9.

Status: fixed
"""

import time
from threading import Thread

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run, until


def main():
    value = "1e-9" if CONTROL else "1e-9000"
    postgres = Postgres().connect()
    began = time.time()
    rows(postgres, f"SELECT ln({value})")
    reference = time.time() - began

    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, x numeric)", "INSERT INTO t VALUES (1, 2)")
    cluster.branch("unrelated")
    cluster.branch("indexed", "CREATE INDEX ON t (ln(x))")
    cluster.must("branch", "verify", "indexed")
    unrelated = cluster.connect("unrelated")
    cluster.sql("production", f"INSERT INTO t VALUES (2, {value})")
    seen = []

    def watch():
        while not seen:
            try:
                seen.extend(rows(unrelated, "SELECT id FROM t WHERE id = 2"))
            except psycopg2.Error as error:
                print("the unrelated branch:", error.pgcode, flush=True)
            time.sleep(0.3)

    Thread(target=watch, daemon=True).start()
    try:
        until(lambda: seen, 75, "")
    except TimeoutError:
        raise Bug(
            f"the unrelated branch has not shown the row after 75 s; PostgreSQL takes {reference:.3f} s for that value"
        )


run(main)
