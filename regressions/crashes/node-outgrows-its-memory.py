"""Promise: `memory` is the most that a node keeps resident, apart from the page cache (docs/operating.md).

Trigger: on nodes of 512MB, three clients send long lists of values, and then write and read rows of 7 MB.
Right: no node has ever had more than 512 MB. The control's lists and rows are small.

Status: open
"""

import os
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Cluster, expect, run

VALUES, ROW_BYTES = (50, 7 << 10) if CONTROL else (50_000, 7 << 20)


def client(cluster, number):
    lists = [[f"SELECT id FROM t WHERE n IN {tuple(range(VALUES))}"]] * 8
    writes = [
        [
            f"INSERT INTO t VALUES ({key}, 0, '{os.urandom(ROW_BYTES // 2).hex()}')",
            f"UPDATE t SET n = n + 1 WHERE id = {key}",
            f"SELECT * FROM t WHERE id = {key}",
        ]
        for key in range(number * 8, number * 8 + 8)
    ]
    for statements in lists + writes:
        try:
            cluster.sql("production", *statements)
        except psycopg2.errors.OutOfMemory:
            pass


def main():
    cluster = Cluster(replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int, body text)")
    cluster.branch("follower")
    list(ThreadPoolExecutor(3).map(lambda number: client(cluster, number), range(3)))
    cluster.must("branch", "wait", "follower")
    print("rows:", cluster.sql("follower", "SELECT count(*) FROM t"))
    peaks = {node["id"]: cluster.peak_megabytes(node["id"]) for node in cluster.nodes()}
    print(peaks)
    expect({node: peak for node, peak in peaks.items() if peak > 512}, {}, "nodes that had over 512 MB")


run(main)
