"""A backfill multiplies one row twice and skips another, and reports success, if a client changes their keys meanwhile.

Trigger: while the backfill waits for a locked row in the middle, row 1 becomes 5001 and row 1000 becomes 0.
Right: every row is changed once, as by PostgreSQL's UPDATE, or the command does not exit 0. The control changes another column.

Status: fixed
"""
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, expect, rows, run, until


def main():
    cluster, pool = Cluster(shards=1, memory="512MB"), ThreadPoolExecutor()
    holder = cluster.connect()
    rows(holder, "CREATE TABLE t (id int PRIMARY KEY, amount int, other int)")
    rows(holder, "INSERT INTO t SELECT n, 7, 0 FROM generate_series(1, 1000) n")
    rows(holder, "BEGIN", "SELECT 1 FROM t WHERE id = 500 FOR UPDATE")
    backfill = pool.submit(cluster.cli, "backfill", "UPDATE t SET amount = amount * 100")
    until(lambda: backfill.done() or cluster.sql("production", "SELECT 1 FROM t WHERE amount = 700"), 60, "no batch")
    column = "other" if CONTROL else "id"
    writes = (f"UPDATE t SET {column} = 5001 WHERE id = 1", f"UPDATE t SET {column} = 0 WHERE id = 1000")
    client = pool.submit(cluster.sql, "production", *writes)
    time.sleep(2)
    rows(holder, "COMMIT")
    client.result()
    code, answer = backfill.result()
    if code == 0:
        wrong = cluster.sql("production", "SELECT id, amount FROM t WHERE amount <> 700 ORDER BY id")
        expect(wrong, [], f"after exit 0 with {answer}, the rows whose amount is not 700")


run(main)
