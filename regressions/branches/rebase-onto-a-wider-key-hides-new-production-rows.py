"""Promise: an own write holds the one row that it found, and the branch shows every other row of production's, or lists it as a misfit.

Trigger: a live branch updates row 1. Another merges a wider key, (account, id) to (account, id, version). Production inserts
version 2 of row 1. The branch is rebased, and so has the wider key too.
Right: it shows. It does if the branch was paused meanwhile. With `control` production inserts it after the rebase.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (account int, id int, version int NOT NULL, v text, PRIMARY KEY (account, id))",
        "INSERT INTO t VALUES (1, 1, 1, 'production')",
    )
    cluster.branch("b", "UPDATE t SET v = 'own' WHERE id = 1")
    cluster.branch("other", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (account, id, version)")
    cluster.merge("other")
    if CONTROL:
        cluster.must("branch", "rebase", "b")
    cluster.sql("production", "INSERT INTO t VALUES (1, 1, 2, 'production')")
    cluster.must("branch", "wait", "b")
    cluster.must("branch", "rebase", "b")
    expect(
        cluster.sql("b", "SELECT version, v FROM t ORDER BY version"),
        [(1, "own"), (2, "production")],
        f"after the rebase ({cluster.must('branch', 'misfits', 'b')['total']} misfits, verify exits {cluster.cli('branch', 'verify', 'b')[0]})",
    )


run(main)
