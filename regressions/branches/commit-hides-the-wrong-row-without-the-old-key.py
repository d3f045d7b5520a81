"""A committed DELETE on a branch hides the key that it found, and no other.

Trigger: a branch has its own primary key, (a, code), and has dropped `id` of production's (a, id). A transaction on it
deletes the row of code 10. Before it commits, production gives that row another code, and code 10 to another row.
Right: code 10 is gone, and code 11 shows.
With `control` the branch keeps `id`.

Status: fixed
"""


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
    rows(branch, "COMMIT")
    expect(rows(branch, "SELECT code FROM t"), [(11,)], "the branch's rows after its COMMIT")


run(main)
