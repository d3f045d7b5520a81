"""A script that renames dollars to cents and multiplies by 100 merges its rename alone, so 7 dollars become 7 cents.

Trigger: the script runs on the branch's ordinary URL, and ends with the UPDATE. No option is given to any command.
Right: a command exits 3, or production has 700 cents. The control has the same two statements in the other order.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

SCRIPT = ("ALTER TABLE t RENAME dollars TO cents", "UPDATE t SET cents = cents * 100")
REVERSED = ("UPDATE t SET dollars = dollars * 100", "ALTER TABLE t RENAME dollars TO cents")


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, dollars int)", "INSERT INTO t VALUES (1, 7), (2, 8)")
    cluster.branch("b", *(REVERSED if CONTROL else SCRIPT))
    if all(cluster.cli("merge", step, "b")[0] == 0 for step in ("request", "approve", "apply")):
        expect(cluster.sql("production", "SELECT cents FROM t ORDER BY id"), [(700,), (800,)], "production's cents")


run(main)
