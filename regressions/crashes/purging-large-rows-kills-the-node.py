"""Promise: a stored row may take 8 MB, and work on large values takes turns. No node dies.

Trigger: a merge drops a column of a table with rows of 7.5 MB, so that the 16 shards of a node of 512MB all purge it at once.
Right: both shard nodes settle, and keep every row. The control's rows are a hundredth as large.

Status: fixed, checked
"""

import time

from lib import CONTROL, Cluster, expect, run, until

NODES = ("production-1", "branch-1")
ROWS = 64


def settled(cluster):
    expect([node for node in NODES if not cluster.pids(node)], [], "the nodes that exited")
    nodes = [node for node in cluster.nodes() if node["id"] in NODES]
    return all(node["up"] and all(shard["settled"] for shard in node["shards"]) for node in nodes)


def main():
    cluster = Cluster(shards=16, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int, s text, pad text GENERATED ALWAYS AS (repeat('x', n)) STORED)",
        *[f"INSERT INTO t VALUES ({i}, {75_000 if CONTROL else 7_500_000}, 's')" for i in range(ROWS)],
    )
    cluster.branch("b", "ALTER TABLE t DROP s")
    cluster.merge("b", "--keep", "0s")
    time.sleep(2)
    until(lambda: settled(cluster), 240, "not settled")
    expect(cluster.sql("production", "SELECT count(*) FROM t"), [(ROWS,)], "the rows")


run(main)
