"""A branch is production's rows with its own writes on top, and an own write goes through rebases and holds only its own row.

Trigger: a primary key has an enum column. A branch adds the value 'q' and inserts a row with it. Another branch merges
the value 'p', and production inserts a row with that. The first branch is rebased, and later merged.
Right: the branch shows a, p and its own q. With `control` the branch is created after the other merge.

Status: fixed, checked
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TYPE kind AS ENUM ('a')",
        "CREATE TABLE t (k int, kind kind, v text, PRIMARY KEY (k, kind))",
        "INSERT INTO t VALUES (1, 'a', 'production')",
    )

    def mine():
        cluster.branch("b", "ALTER TYPE kind ADD VALUE 'q'", "INSERT INTO t VALUES (1, 'q', 'own')")

    if not CONTROL:
        mine()
    cluster.branch("other", "ALTER TYPE kind ADD VALUE 'p'")
    cluster.merge("other")
    if CONTROL:
        mine()
    cluster.sql("production", "INSERT INTO t VALUES (1, 'p', 'production')")
    cluster.must("branch", "rebase", "b")
    cluster.must("branch", "wait", "b")
    right = [("a", "production"), ("p", "production"), ("q", "own")]
    expect(
        cluster.sql("b", "SELECT kind, v FROM t ORDER BY kind"),
        right,
        f"after the rebase ({cluster.must('branch', 'misfits', 'b')['total']} misfits, verify exits {cluster.cli('branch', 'verify', 'b')[0]})",
    )
    cluster.merge("b")
    cluster.sql("production", "INSERT INTO t VALUES (1, 'q', 'production')")
    cluster.must("branch", "wait", "b")
    expect(cluster.sql("b", "SELECT kind, v FROM t ORDER BY kind"), right, "after the merge")
    expect(cluster.cli("branch", "verify", "b")[0], 0, "verify")


run(main)
