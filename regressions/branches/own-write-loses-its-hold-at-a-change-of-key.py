"""Promise: an own write or delete stays until `branch reset`, whatever production does, and goes through later rebases.
On a shared key the own row shows.

Trigger: a branch deletes row 1 and inserts row 2. Production deletes row 1 too. Another branch then merges a new type
for the key column (integer to numeric); no key's value changes. Afterwards production inserts rows 1 and 2.
Right: the branch still lacks row 1 and shows its own row 2, before and after a rebase, which is refused.
With `control` the merge converts a column outside the key, and the rebase succeeds.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (a int, id int, n int, who text, PRIMARY KEY (a, id))",
        "INSERT INTO t VALUES (1, 1, 0, 'production')",
    )
    cluster.branch("b", "DELETE FROM t WHERE a = 1 AND id = 1", "INSERT INTO t VALUES (1, 2, 0, 'branch')")
    cluster.sql("production", "DELETE FROM t WHERE id = 1")
    cluster.branch("other", f"ALTER TABLE t ALTER {'n' if CONTROL else 'id'} TYPE numeric(12, 0)")
    cluster.merge("other")
    cluster.must("branch", "wait", "b")
    cluster.sql("production", "INSERT INTO t VALUES (1, 1, 0, 'production'), (1, 2, 0, 'production')")
    cluster.must("branch", "wait", "b")

    query = "SELECT id::int, who FROM t ORDER BY id"
    expect(cluster.sql("b", query), [(2, "branch")], "the branch's rows")
    if CONTROL:
        cluster.must("branch", "rebase", "b")
    else:
        cluster.refuses_new_key("b")
    expect(cluster.sql("b", query), [(2, "branch")], "the branch's rows after the rebase")


run(main)
