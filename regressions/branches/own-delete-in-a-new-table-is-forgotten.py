"""Promise: a row deleted on a branch stays deleted until a reset, whatever production does.

Trigger: a branch creates a table, changes its key's type, and deletes a row before and after that. Production gets the same table with those keys.
What happened: both rows showed after the rebase.
Right: the later one does not show. The earlier one hid nothing, and went with the old key.
With `control` the key keeps its type, and neither shows.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run

CREATE = "CREATE TABLE t (k int, id int, v text, PRIMARY KEY (k, id))"
ALTER = f"ALTER TABLE t ALTER id TYPE {'int' if CONTROL else 'numeric'}"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.branch(
        "b",
        CREATE,
        "INSERT INTO t SELECT 1, n, 'own' FROM generate_series(1, 3) n",
        "DELETE FROM t WHERE id = 2",
        ALTER,
        "DELETE FROM t WHERE id = 3",
    )
    cluster.sql("production", CREATE, ALTER, "INSERT INTO t SELECT 1, n, 'production' FROM generate_series(1, 4) n")
    cluster.must("branch", "rebase", "b")
    cluster.must("branch", "wait", "b")
    right = [(1, "own"), *([] if CONTROL else [(2, "production")]), (4, "production")]
    expect(cluster.sql("b", "SELECT id, v FROM t ORDER BY id"), right, "after the rebase")


run(main)
