"""A joined write locks its rows in the order of the key, so it does not deadlock with a client that does the same.

Trigger: one transaction updates accounts 1 to 6 one by one, in that order. After its first, another updates them all with UPDATE ... FROM.
Right: the second waits, and both succeed.
The control's table is on a single shard.

Status: fixed
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster(shards=3)
    first, second = cluster.connect(), cluster.connect()
    rows(
        first,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int)" + (" WITH (placement = 'single')" if CONTROL else ""),
        "INSERT INTO accounts SELECT n, 0 FROM generate_series(1, 6) n",
        "BEGIN",
        "UPDATE accounts SET balance = 1 WHERE id = 1",
    )
    joined = "UPDATE accounts SET balance = balance + n FROM generate_series(1, 6) n WHERE id = n"
    work = ThreadPoolExecutor().submit(rows, second, joined)
    time.sleep(3)
    try:
        rows(first, *(f"UPDATE accounts SET balance = 1 WHERE id = {n}" for n in range(2, 7)), "COMMIT")
        work.result(30)
    except psycopg2.errors.DeadlockDetected:
        raise Bug("40P01 between two writers that both go in the order of the key")


run(main)
