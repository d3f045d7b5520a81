"""Promise: a row written or deleted on a branch keeps that state until a reset.

Trigger: a branch has deleted one row and inserted another. Production takes a new primary key and rewrites a column of the old one.
Then it moves the deleted row, gives its new key to another, and inserts the row that the branch has too.
What happened: the rebase was refused with a duplicate key. Without the insert, the deleted row came back and the other was hidden.
Right: both writes stay, and the rebase is refused until the table is reset. With `control` the old key's values stay as they are.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (k int, id int, tag int NOT NULL, v text, PRIMARY KEY (k, id))",
        "INSERT INTO t VALUES (1, 1, 10, 'deleted'), (1, 2, 20, 'other')",
    )
    cluster.branch("b", "DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (1, 5, 50, 'own')")
    cluster.branch("other", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, tag)")
    if not CONTROL:
        cluster.sql("other", "ALTER TABLE t ALTER id TYPE bigint USING id + 2")
    cluster.merge("other")
    cluster.sql(
        "production",
        "UPDATE t SET tag = 11 WHERE tag = 10",
        "UPDATE t SET tag = 10 WHERE tag = 20",
        f"INSERT INTO t VALUES (1, {5 if CONTROL else 7}, 50, 'replaced')",
    )
    cluster.cli("branch", "wait", "b")
    before = cluster.sql("b", "SELECT id, v FROM t ORDER BY id")
    expect(before, [(2, "other"), (5, "own")], "before the rebase")
    cluster.refuses_new_key("b")
    expect(cluster.sql("b", "SELECT id, v FROM t ORDER BY id"), before, "after the refusal")
    cluster.must("branch", "reset", "b", "--table", "t")
    cluster.must("branch", "rebase", "b")
    cluster.must("branch", "wait", "b")
    right = [(10, "other"), (11, "deleted"), (50, "replaced")]
    expect(cluster.sql("b", "SELECT tag, v FROM t ORDER BY tag"), right, "after the rebase")
    expect(cluster.cli("branch", "verify", "b")[0], 0, "verify")


run(main)
