"""A backfill waits for any transaction that was open at a change of leader, even one on another table.

The control changes no leader.

Status: fixed
"""
from concurrent.futures import ThreadPoolExecutor, wait

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    holder = cluster.connect()
    for table in "t", "other":
        rows(holder, f"CREATE TABLE {table} (id int PRIMARY KEY, n int)", f"INSERT INTO {table} VALUES (1, 0)")
    rows(holder, "SET idle_in_transaction_session_timeout = 0", "BEGIN", "UPDATE other SET n = 1", "SELECT pg_sleep(3)")
    if not CONTROL:
        cluster.kill(cluster.leader())
    backfill = ThreadPoolExecutor().submit(cluster.must, "backfill", "UPDATE t SET n = n + 1")
    ended = bool(wait([backfill], 30).done)
    rows(holder, "COMMIT")
    backfill.result()
    expect(ended, True, "whether the backfill ended beside the open transaction")


run(main)
