"""A branch keeps its rows when another branch merges.

Trigger: a branch has a key of its own, (account, code), and another branch's merge drops `code`.
Right: the branch holds as `needs_rebase` with all its rows, and is fed again after a revert. With `control` the merge drops another column.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run, until


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (account int, id int, code int, memo int, PRIMARY KEY (account, id))",
        "INSERT INTO t VALUES (1, 1, 10, 0), (1, 2, 20, 0)",
    )
    cluster.branch("keyed", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (account, code)")
    cluster.branch("other", f"ALTER TABLE t DROP {'memo' if CONTROL else 'code'}")
    cluster.merge("other")
    cluster.cli("branch", "wait", "keyed")

    def shown():
        return cluster.must("branch", "status", "keyed")["state"], cluster.sql(
            "keyed", "SELECT id, code FROM t ORDER BY id"
        )

    expect(shown(), ("live" if CONTROL else "needs_rebase", [(1, 10), (2, 20)]), "the branch after the merge")
    cluster.must("merge", "revert", "other")
    cluster.sql("production", "INSERT INTO t VALUES (1, 3, 30, 0)")
    until(lambda: shown() == ("live", [(1, 10), (2, 20), (3, 30)]), 60, "the branch is not fed after the revert")


run(main)
