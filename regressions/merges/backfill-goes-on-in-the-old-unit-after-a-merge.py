"""A backfill carries on across a merge that rewrites its column, so its first rows get 5 dollars and the rest 5 cents.

Trigger: `fee = fee + 5` stops half way, here at a row that fails a check. A merge turns dollars into cents, the row is
fixed, and the same command is given again.
Right: all rows are alike, as in either order of the two statements, or the command exits 3. The control merges a widening.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run

BACKFILL = ("backfill", "UPDATE t SET fee = fee + 5, raised = true")


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, fee int, frozen bool, raised bool, CHECK (NOT (frozen AND raised)))",
        "INSERT INTO t SELECT n, 10, n = 500, false FROM generate_series(1, 1000) n",
    )
    assert cluster.cli(*BACKFILL)[0] == 1
    cluster.branch("cents", "ALTER TABLE t ALTER fee TYPE bigint" + ("" if CONTROL else " USING fee * 100"))
    if any(cluster.cli("merge", step, "cents")[0] == 3 for step in ("request", "approve", "apply")):
        return
    cluster.sql("production", "UPDATE t SET frozen = false WHERE id = 500")
    code, answer = cluster.cli(*BACKFILL)
    fees = cluster.sql("production", "SELECT fee, count(*) FROM t WHERE raised GROUP BY fee ORDER BY fee")
    if len(fees) > 1:
        raise Bug(f"the backfill exited {code} with {answer}, and the raised fees and their counts are {fees}")


run(main)
