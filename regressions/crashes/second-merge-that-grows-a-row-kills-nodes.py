"""A schema change within the limits does not end a node (docs/limits.md).

Trigger: two merges each add 30 MB to a row of 7.5 MB, on nodes of 768MB.
Right: the second is merged or refused, and all nodes live. The control's row has 7.5 KB.

Status: fixed
"""

import psycopg2
from lib import CONTROL, Cluster, expect, run

TWICE = "text GENERATED ALWAYS AS (repeat(body, 2)) STORED"


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, body text)")
    cluster.sql("production", f"INSERT INTO t VALUES (1, repeat('x', {7_500 if CONTROL else 7_500_000}))")
    nodes = sorted(cluster.pids())
    cluster.branch("first", f"ALTER TABLE t ADD a {TWICE}, ADD b {TWICE}")
    cluster.merge("first")
    try:
        cluster.branch("second", f"ALTER TABLE t ADD c {TWICE}, ADD d {TWICE}")
        cluster.merge("second")
    except (RuntimeError, psycopg2.Error) as refusal:
        print(refusal)
    expect(sorted(cluster.pids()), nodes, "the nodes' processes")
    expect(cluster.sql("production", "SELECT id FROM t"), [(1,)], "the row")


run(main)
