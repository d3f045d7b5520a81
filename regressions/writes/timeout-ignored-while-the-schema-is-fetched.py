"""statement_timeout and cancel do nothing while the gateway asks silent shards for the schema or for positions.

Promise: cancel and the three timeouts work; "a cancel or statement_timeout also ends the wait for a shard that does not answer" (transactions.md).
Trigger: production's node is frozen (a lost majority does the same). Catalog queries, a COPY FROM, a query of an unknown table,
DDL and anabranch_positions() run with statement_timeout = 1 s. None can have committed anything.
Right: 57014 after about 1 s, as a SELECT of a table gets. The script allows 10 s. With `control` only that SELECT runs.

Cause: `DatabaseClient.refreshSchema` (`ClusterClient.askAny`) and `DatabaseClient.positions` wait with `cluster.await`, and not with the session's `Cancellation`.

Status: fixed, checked
"""

import io
import signal
import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run

STATEMENTS = [
    "SELECT * FROM t",
    "SELECT table_name FROM information_schema.tables",
    "SELECT count(*) FROM pg_class",
    "SELECT * FROM anabranch_positions()",
    "COPY t FROM STDIN",
    "SELECT * FROM created_elsewhere",
    "BEGIN; CREATE TABLE u (id int PRIMARY KEY)",
]


def main():
    cluster = Cluster(shards=2, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    connections, wrong = {sql: cluster.connect() for sql in STATEMENTS[: 1 if CONTROL else None]}, []
    for connection in connections.values():
        rows(connection, "SELECT count(*) FROM t", "SET statement_timeout = 1000")

    def attempt(sql):
        start, code = time.time(), "no error"
        try:
            if sql.startswith("COPY"):
                connections[sql].cursor().copy_expert(sql, io.StringIO("1\n"))
            else:
                rows(connections[sql], sql)
        except psycopg2.Error as error:
            code = error.pgcode
        if time.time() - start > 10:
            wrong.append(f"{sql}: {code} after {time.time() - start:.0f} s")

    cluster.send("production-1", signal.SIGSTOP)
    threads = [threading.Thread(target=attempt, args=(sql,), daemon=True) for sql in connections]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(45)
    if wrong or any(thread.is_alive() for thread in threads):
        raise Bug("; ".join(sorted(wrong)) or "they still wait")


run(main)
