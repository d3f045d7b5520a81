"""An older branch shows each later value that its own type holds.

Trigger: one merge makes an integer column a smallint and then a bigint. Production then writes 100000 there.
Right: a branch from before shows that row. With `control` the merge only widens.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (k int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1)")
    cluster.branch("older")
    types = ["bigint"] if CONTROL else ["smallint", "bigint"]
    cluster.branch("change", *(f"ALTER TABLE t ALTER n TYPE {name}" for name in types))
    cluster.merge("change")
    cluster.sql("production", "INSERT INTO t VALUES (2, 100000)")
    cluster.must("branch", "wait", "older")
    seen = (
        cluster.sql("older", "SELECT count(*) FROM t")[0][0],
        cluster.must("branch", "misfits", "older")["total"],
        cluster.cli("branch", "verify", "older")[0],
    )
    expect(seen, (2, 0, 0), "the older branch's rows and misfits, and verify's exit code")


run(main)
