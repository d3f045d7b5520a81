"""A branch that is not fed is `needs_rebase`, and `branch wait` exits 3 for it (commands.md).

Trigger: one merge is reverted. Later ones give another table a new key, and then drop the old key's column, which
holds an older branch. No fault.
Right: the branch says `needs_rebase`, and `branch wait` exits 3. Instead it says `live` with no problem while it serves
stale rows for good, and `branch wait` never ends. With `control` the first merge is not reverted.

Status: fixed, checked
"""

import subprocess

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (account int, id int, ref int NOT NULL, PRIMARY KEY (account, id))",
        "CREATE TABLE notes (id int PRIMARY KEY)",
        "INSERT INTO t VALUES (1, 1, 7)",
    )
    cluster.branch("b")
    cluster.branch("first", "ALTER TABLE notes ADD body text")
    cluster.merge("first")
    if not CONTROL:
        cluster.must("merge", "revert", "first")
    cluster.branch("second", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (account, ref)")
    cluster.merge("second")
    cluster.sql("second", "ALTER TABLE t DROP id")
    cluster.merge("second")
    cluster.sql("production", "INSERT INTO t VALUES (1, 8)")
    try:
        waited = cluster.cli("branch", "wait", "b", timeout=25)[0]
    except subprocess.TimeoutExpired:
        waited = "no answer in 25 s"
    got = cluster.must("branch", "status", "b")["state"], waited, cluster.sql("b", "SELECT count(*) FROM t")[0][0]
    if got != ("live", 0, 2):
        expect(got, ("needs_rebase", 3, 1), "the state, the exit of branch wait, and the rows")


run(main)
