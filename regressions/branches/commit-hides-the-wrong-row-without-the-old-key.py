"""A committed DELETE on a branch applies to the row that it found, and to no other.

Trigger: a branch has its own primary key, (a, code), and has dropped `id` of production's (a, id). A transaction on it
deletes the row of code 10. Before it commits, production gives that row another code, and code 10 to another row.
Right: the row that was found is gone and the other shows, or the COMMIT fails with 40001.
With `control` the branch keeps `id`.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (a int, id int, code int NOT NULL, v text, PRIMARY KEY (a, id))",
        "INSERT INTO t VALUES (1, 1, 10, 'found'), (1, 2, 20, 'other')",
    )
    cluster.branch("b", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)")
    if not CONTROL:
        cluster.sql("b", "ALTER TABLE t DROP id")
    branch = cluster.connect("b")
    expect(rows(branch, "BEGIN", "DELETE FROM t WHERE code = 10 RETURNING v"), [("found",)], "deleted")
    cluster.sql("production", "UPDATE t SET code = 11 WHERE id = 1", "UPDATE t SET code = 10 WHERE id = 2")
    cluster.must("branch", "wait", "b")
    try:
        rows(branch, "COMMIT")
    except psycopg2.errors.SerializationFailure:
        return
    expect(rows(branch, "SELECT v FROM t"), [("other",)], "the branch's rows after its COMMIT")


run(main)
