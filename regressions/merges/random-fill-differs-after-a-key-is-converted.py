"""Promise: a merge gives each row the random value that it had on the branch, while the key still tells rows apart.

Trigger: a branch fills a column with gen_random_uuid(). Another merges a conversion of a key column from integer to text first.
Right: production gets the values that the branch showed, or the merge is a conflict. The control converts a column outside the key.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE t (id int, k int, n int, PRIMARY KEY (id, k))",
        "INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)",
    )
    cluster.branch("convert", f"ALTER TABLE t ALTER {'n' if CONTROL else 'k'} TYPE text")
    cluster.branch("fill", "ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid()")
    shown = cluster.sql("fill", "SELECT id, token FROM t ORDER BY id")
    cluster.merge("convert")
    if not CONTROL and cluster.cli("diff", "fill")[0] == 3:
        return
    cluster.merge("fill")
    expect(cluster.sql("production", "SELECT id, token FROM t ORDER BY id"), shown, "production's values")


run(main)
