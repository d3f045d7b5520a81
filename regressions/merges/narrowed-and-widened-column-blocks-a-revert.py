"""A revert keeps each later value that the old type holds.

Trigger: one merge makes an integer column a smallint and then a bigint. Production then writes 100000 there.
Right: the merge can be reverted. With `control` it only widens.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (k int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1)")
    types = ["bigint"] if CONTROL else ["smallint", "bigint"]
    cluster.branch("change", *(f"ALTER TABLE t ALTER n TYPE {name}" for name in types))
    cluster.merge("change")
    cluster.sql("production", "INSERT INTO t VALUES (2, 100000)")
    expect(cluster.cli("merge", "revert", "change")[0], 0, "the revert's exit code")


run(main)
