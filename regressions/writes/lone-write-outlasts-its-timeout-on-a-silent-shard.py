"""statement_timeout ends a statement that waits.

Trigger: the shard's node is frozen, and an UPDATE of one row runs outside a transaction with statement_timeout = 1 s.
Right: an error after about 1 s, which may say that the outcome is unknown. The script allows 12 s.
With `control` the node runs, and the UPDATE waits for a row lock.

Status: fixed
"""

import signal
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    holder, writer = cluster.connect(), cluster.connect()
    rows(holder, "CREATE TABLE counted (id serial PRIMARY KEY)")
    rows(holder, "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0)")
    rows(writer, "UPDATE t SET v = 1 WHERE id = 1", "SET statement_timeout = 1000")
    if CONTROL:
        rows(holder, "BEGIN", "UPDATE t SET v = 2 WHERE id = 1")
    else:
        cluster.send("production-1", signal.SIGSTOP)
    update = ThreadPoolExecutor().submit(rows, writer, "UPDATE t SET v = 3 WHERE id = 1")
    if not wait([update], 12).done:
        raise Bug("the UPDATE still waits after 12 s, with statement_timeout = 1 s")
    assert isinstance(update.exception(), psycopg2.Error), f"the UPDATE did not fail: {update.exception()!r}"
    if not CONTROL:
        insert = ThreadPoolExecutor().submit(rows, writer, "INSERT INTO counted DEFAULT VALUES")
        if not wait([insert], 12).done:
            raise Bug("an INSERT still waits for its serial value after 12 s, with statement_timeout = 1 s")


run(main)
