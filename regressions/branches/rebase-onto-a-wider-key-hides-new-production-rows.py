"""Promise: an own write hides production's rows with its key in the branch's schema.

Trigger: a live branch updates row 1. Another merges a wider key, (account, id) to (account, id, version). Production inserts
version 2 of row 1. A rebase is tried.
Right: it is refused, and only the own row shows. With `control` production inserts it after the rebase.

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
        cluster.refuses_new_key("b")
    cluster.sql("production", "INSERT INTO t VALUES (1, 1, 2, 'production')")
    cluster.must("branch", "wait", "b")
    cluster.refuses_new_key("b")
    expect(
        cluster.sql("b", "SELECT version, v FROM t ORDER BY version"),
        [(1, "own")],
        f"after the rebase ({cluster.must('branch', 'misfits', 'b')['total']} misfits, verify exits {cluster.cli('branch', 'verify', 'b')[0]})",
    )


run(main)
