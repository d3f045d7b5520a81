"""A merge holds no production write for over 300 ms, however many tables it has.

Trigger: a branch creates 3,000 tables, and is merged while one client updates a row of another table.
Right: no update takes over 300 ms. Beginning the switch and swapping are each one task on the shard's loop, which grows with the tables.
With `control` the branch creates one table.

Status: open
"""

import os

from lib import CONTROL, Cluster, run
from timing import Probes

TABLES = 1 if CONTROL else int(os.environ.get("TABLES", 3000))


def main():
    cluster = Cluster(shards=1, memory="1GB" if TABLES <= 3000 else "4GB")
    probes = Probes(cluster)
    tables = [f"CREATE TABLE t{i} (id int PRIMARY KEY, v text, UNIQUE (id, v))" for i in range(TABLES)]
    cluster.branch("b", *(";".join(tables[at : at + 1000]) for at in range(0, TABLES, 1000)))
    cluster.must("merge", "request", "b")
    cluster.must("merge", "approve", "b")
    with probes:
        slowest = probes.slowest_beside("the merge", lambda: cluster.must("merge", "apply", "b"))
    cluster.sql("production", f"SELECT * FROM t{TABLES - 1}")
    probes.require(300, slowest)


run(main)
