"""Promise: a merge that ends another's chance to revert says so first. One that was requested before the other swapped does not.

Trigger: `index` is requested; `drop` drops a column of the same table and merges; `index` is approved and applied.
Right: the status says so before the approval, or the merge is refused, or the column can still come back.
The control requests `index` after the other merge.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production", "CREATE TABLE t (id int PRIMARY KEY, n int, note text)", "INSERT INTO t VALUES (1, 1, 'kept')"
    )
    cluster.branch("index", "CREATE INDEX ON t (n)")
    cluster.branch("drop", "ALTER TABLE t DROP note")
    if not CONTROL:
        cluster.must("merge", "request", "index")
    cluster.merge("drop")
    if CONTROL:
        cluster.must("merge", "request", "index")
    if any("revert" in warning for warning in cluster.must("merge", "status", "index").get("warnings", [])):
        return
    if cluster.cli("merge", "approve", "index")[0] != 3:
        cluster.cli("merge", "apply", "index")
    expect(cluster.cli("merge", "revert", "drop")[0], 0, "the exit code of a revert whose end nobody announced")


run(main)
