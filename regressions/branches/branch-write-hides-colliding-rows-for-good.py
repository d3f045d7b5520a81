"""Promise: a misfit clears, and shows, once production fixes it. A branch's write changes only the row that it found.

Trigger, with no fault: a branch has its own primary key, (a, code). Production inserts row 2 with row 1's code, so row 2
is a misfit and does not show. The branch updates row 1. Production then fixes row 2 by giving it a code of its own.
Right: row 2 shows. With `control` the branch updates row 1 after the fix.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (a int, id int, code int NOT NULL, v text, PRIMARY KEY (a, id))",
        "INSERT INTO t VALUES (1, 1, 10, 'production')",
    )
    cluster.branch("b", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)")

    def update_on_branch():
        cluster.must("branch", "wait", "b")
        expect(cluster.sql("b", "UPDATE t SET v = 'branch' WHERE id = 1 RETURNING id"), [(1,)], "updated")

    cluster.sql("production", "INSERT INTO t VALUES (1, 2, 10, 'production')")
    if not CONTROL:
        update_on_branch()
    cluster.sql("production", "UPDATE t SET code = 20 WHERE id = 2")
    if CONTROL:
        update_on_branch()
    cluster.must("branch", "wait", "b")
    misfits, verify = cluster.must("branch", "misfits", "b")["total"], cluster.cli("branch", "verify", "b")[0]
    expect(
        cluster.sql("b", "SELECT id, code, v FROM t ORDER BY id"),
        [(1, 10, "branch"), (2, 20, "production")],
        f"the branch ({misfits} misfits, verify exits {verify})",
    )


run(main)
