"""With the 500 branches that are allowed, one small rewriting merge stops every branch for minutes.

Promise: 500 branches are within the limits, and up to a limit things work; when another branch merges, this one keeps its feed,
and is rebased or holds, still answering.
Trigger: 500 idle, unedited branches of five tables, and a merge that rewrites one column of 2,000 rows. No fault.
Right: a query on a bystander branch goes on being answered. The control has 25 branches.

Status: fixed
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster(shards=4)

    for i in range(5):
        cluster.sql(
            "production",
            f"CREATE TABLE t{i} (id bigint PRIMARY KEY, v int)",
            f"INSERT INTO t{i} SELECT g, g FROM generate_series(1, 2000) g",
        )
    cluster.branch("cents", "ALTER TABLE t0 ALTER v TYPE bigint USING v * 100")
    with ThreadPoolExecutor(25) as pool:
        assert all(pool.map(cluster.admits_branch, [f"b{i}" for i in range(24 if CONTROL else 499)]))
    reader = cluster.connect("b0")
    cluster.merge("cents", "--no-wait")
    end, slowest = time.time() + 45, 0
    while time.time() < end:
        began = time.time()
        try:
            rows(reader, "SELECT count(*) FROM t4")
        except psycopg2.Error as error:
            raise Bug(
                f"a query of another table on a bystander branch failed after {time.time() - began:.0f} s: {error.pgcode} {error}"
            )
        slowest = max(slowest, time.time() - began)
        time.sleep(0.2)
    print(f"the slowest query took {slowest:.1f} s")


run(main)
