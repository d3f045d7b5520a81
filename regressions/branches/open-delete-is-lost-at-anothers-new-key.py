"""An own delete stays until a reset, whatever production does.

Trigger: a branch has a key of its own, (account, code), and an open transaction there has deleted a row. Production
changes that row's `ref`, an ordinary column. Another branch merges the key (account, ref). Then the transaction commits.
Right: the row is gone, or the commit fails with 40001. Instead the commit is acknowledged and the row stays.
With `control` the transaction commits just before the merge.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run

KEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (account, %s)"


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (account int, id int, ref int NOT NULL, code int NOT NULL, PRIMARY KEY (account, id))",
        "INSERT INTO t VALUES (1, 1, 7, 10), (1, 2, 8, 20)",
    )
    cluster.branch("b", KEY % "code")
    cluster.branch("other", KEY % "ref")
    writer = cluster.connect("b")
    rows(writer, "BEGIN", "DELETE FROM t WHERE id = 1")
    cluster.sql("production", "UPDATE t SET ref = 9 WHERE id = 1")
    cluster.must("branch", "wait", "b")
    if CONTROL:
        rows(writer, "COMMIT")
    cluster.merge("other")
    cluster.must("branch", "wait", "b")
    try:
        rows(writer, "COMMIT")
    except psycopg2.errors.SerializationFailure:
        return
    expect(cluster.sql("b", "SELECT id FROM t ORDER BY id"), [(2,)], "the ids after the delete of 1 has committed")


run(main)
