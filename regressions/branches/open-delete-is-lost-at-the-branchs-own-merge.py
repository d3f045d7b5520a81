"""An own delete stays until a reset, whatever production does.

Trigger: a branch has a key of its own, (account, code), and an open transaction there has deleted a row. Production
changes that row's `id`. The branch is merged. Then the transaction commits.
Right: the row is gone. With `control` the transaction commits just before the merge.

Status: fixed, checked
"""


from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (account int, id int, code int NOT NULL, PRIMARY KEY (account, id))",
        "INSERT INTO t VALUES (1, 1, 10), (1, 2, 20)",
    )
    cluster.branch("b", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (account, code)")
    writer = cluster.connect("b")
    rows(writer, "BEGIN", "DELETE FROM t WHERE id = 1")
    cluster.sql("production", "UPDATE t SET id = 15 WHERE id = 1")
    cluster.must("branch", "wait", "b")
    if CONTROL:
        rows(writer, "COMMIT")
    cluster.merge("b")
    rows(writer, "COMMIT")
    expect(cluster.sql("b", "SELECT id FROM t ORDER BY id"), [(2,)], "the ids after the delete of 1 has committed")


run(main)
