"""A pending merge's conversion holds a shard if its results are too large to keep, where 300 ms are promised.

Trigger: under a pending merge of text to jsonb, rows are written that become 20 MB each. The control's stay small.

Status: open, unchecked
"""
import time

from lib import CONTROL, Cluster, run
from timing import Probes

NUMBER = "1e1" if CONTROL else "1e131071"


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE docs (id int PRIMARY KEY, doc text)", "INSERT INTO docs VALUES (0, '1')")
    cluster.branch("b", "ALTER TABLE docs ALTER doc TYPE jsonb USING doc::jsonb")
    cluster.merge("b", "--postpone-swap")
    insert = f"INSERT INTO docs SELECT n, '[' || repeat('{NUMBER},', 150) || n || ']' FROM generate_series(1, 4) n"
    with Probes(cluster) as probes:
        time.sleep(3)
        slowest = probes.slowest_beside("the insert", lambda: cluster.sql("production", insert))
    probes.require(300, slowest)


run(main)
