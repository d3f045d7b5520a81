"""The upgrade from 0.3.0 silences a branch shard while it converts the hidden rows under a key of the branch's own.

The control leaves the table's key as it is.

Status: open, unchecked
"""
import time

import psycopg2
from lib import CONTROL, HOME, Bug, Cluster, expect, released, rows, run, until

ROWS, STEP, KEPT = 400_000, 20_000, 1_000
MOST_SECONDS = 30


def count(cluster):
    try:
        return cluster.sql("b", "SELECT count(*) FROM t")
    except psycopg2.Error:
        return None


def main():
    cluster = Cluster(shards=1, memory="512MB", home=released("0.3.0"))
    production = cluster.connect()
    rows(production, "CREATE TABLE t (id int PRIMARY KEY, code text NOT NULL)")
    for start in range(0, ROWS + KEPT, STEP):
        ids = f"generate_series({start}, {min(start + STEP, ROWS + KEPT) - 1}) i"
        rows(production, f"INSERT INTO t SELECT i, md5(i::text) || md5(i::text) FROM {ids}")
    cluster.branch("b")
    branch = cluster.connect("b")
    for start in range(0, ROWS, STEP):
        rows(branch, f"DELETE FROM t WHERE id >= {start} AND id < {min(start + STEP, ROWS)}")
    if not CONTROL:
        rows(branch, "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (code, id)")
    cluster.must("down")

    cluster.home = HOME
    began = time.time()
    cluster.cli("up", timeout=900)
    expect(until(lambda: count(cluster), 900, "the branch's answer"), [(KEPT,)], "the branch's rows")
    taken = time.time() - began
    print(f"the branch answered after {taken:.0f} s")
    if taken > MOST_SECONDS:
        raise Bug(f"the branch first answered after {taken:.0f} s")


run(main)
