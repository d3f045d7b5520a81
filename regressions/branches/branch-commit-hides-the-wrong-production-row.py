"""Promise: a committed DELETE or UPDATE on a branch hides the key that it found, and no other.

Trigger: a branch has its own primary key, (a, code) for production's (a, id). A transaction on it deletes row 1 and
updates row 2. Before it commits, production changes `code` in both rows, and gives row 1's old code to row 3.
Right: code 10 is gone and code 20 has the branch's value. Codes 11 and 21 are other rows, and show.
With `control` production makes the same changes just after the COMMIT.

Status: fixed
"""


from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (a int, id int, code int NOT NULL, v text, PRIMARY KEY (a, id))",
        "INSERT INTO t VALUES (1, 1, 10, 'production'), (1, 2, 20, 'production'), (1, 3, 30, 'production')",
    )
    cluster.branch("b", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)")

    def production_moves():
        cluster.sql(
            "production", "UPDATE t SET code = code + 1 WHERE id IN (1, 2)", "UPDATE t SET code = 10 WHERE id = 3"
        )
        cluster.must("branch", "wait", "b")

    branch = cluster.connect("b")
    expect(rows(branch, "BEGIN", "DELETE FROM t WHERE id = 1 RETURNING id"), [(1,)], "deleted")
    expect(rows(branch, "UPDATE t SET v = 'branch' WHERE id = 2 RETURNING id"), [(2,)], "updated")
    if not CONTROL:
        production_moves()
    rows(branch, "COMMIT")
    if CONTROL:
        production_moves()
    misfits, verify = cluster.must("branch", "misfits", "b")["total"], cluster.cli("branch", "verify", "b")[0]
    expect(
        rows(branch, "SELECT code, v FROM t ORDER BY code"),
        [(11, "production"), (20, "branch"), (21, "production")],
        f"the branch's rows after its COMMIT ({misfits} misfits, verify exits {verify})",
    )


run(main)
