"""An own delete stays until a reset, whatever production does.

Trigger: a live branch with a key of its own has deleted a row of t. One merge gives a large table a new key, so the
branch stands still to rebuild that. Meanwhile another merge gives t a new key, and production then changes the deleted
row's `id`, an ordinary column by now. No fault.
Right: the row stays deleted. Instead it is back for good. With `control` the branch
has caught up before the second merge.

Status: fixed, checked
"""

from lib import CONTROL, Cluster, expect, run

KEY = "ALTER TABLE {0} DROP CONSTRAINT {0}_pkey, ADD PRIMARY KEY (account, {1})"


def main():
    cluster = Cluster(shards=1)
    for table, count in ("t", 2), ("large", 400_000):
        cluster.sql(
            "production",
            f"CREATE TABLE {table} (account int, id int, ref int NOT NULL, code int NOT NULL, PRIMARY KEY (account, id))",
            f"INSERT INTO {table} SELECT 1, g, -g, g FROM generate_series(1, {count}) g",
        )
    indexes = [f"CREATE INDEX ON large (md5((code + {n})::text))" for n in range(4)]
    cluster.branch("b", KEY.format("t", "code"), "DELETE FROM t WHERE id = 1", *indexes)
    cluster.must("branch", "verify", "b")
    cluster.branch("first", KEY.format("large", "ref"))
    cluster.branch("second", KEY.format("t", "ref"))
    for name in "first", "second":
        cluster.must("merge", "request", name)
        cluster.must("merge", "approve", name)
    cluster.must("merge", "apply", "second", "--postpone-swap")
    cluster.must("merge", "apply", "first")
    if CONTROL:
        cluster.must("branch", "wait", "b")
    cluster.must("merge", "swap", "second")
    cluster.sql("production", "UPDATE t SET id = 100 WHERE code = 1")
    cluster.must("branch", "wait", "b")
    expect(cluster.sql("b", "SELECT code FROM t ORDER BY code"), [(2,)], "the codes after the delete of 1")


run(main)
