"""After a key's column was widened and that was reverted, a branch of an earlier time was refused.

Right: it shows the rows of then. With `control` nothing is reverted.

Status: fixed, checked
"""

import time
from datetime import datetime, timezone

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE t (a int, b smallint, c varchar(3), v int, PRIMARY KEY (a, b, c))")
    cluster.sql("production", "INSERT INTO t VALUES (1, 1, 'x', 1), (1, -2, 'y', 2)")
    cluster.branch("wide", "ALTER TABLE t ALTER b TYPE bigint, ALTER c TYPE text")
    time.sleep(3)
    then = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    cluster.sql("production", "UPDATE t SET v = 3", "DELETE FROM t WHERE b = -2", "INSERT INTO t VALUES (1, 4, 'z', 4)")
    cluster.merge("wide")
    cluster.sql("production", "UPDATE t SET v = 5")
    if not CONTROL:
        cluster.must("merge", "revert", "wide")
    code, answer = cluster.cli("branch", "create", "past", "--at", then)
    shown = answer if code else cluster.sql("past", "SELECT b, c, v FROM t ORDER BY v")
    expect(shown, [(1, "x", 1), (-2, "y", 2)], "the branch of the past")
    expect(cluster.sql("past", "SELECT v FROM t WHERE a = 1 AND b = -2 AND c = 'y'"), [(2,)], "a row by its key")


run(main)
