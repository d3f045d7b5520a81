"""After a key's column was widened and that was reverted, a branch of an earlier time is refused.

Right: it shows the rows of then. With `control` nothing is reverted.

Status: open
"""

import time
from datetime import datetime, timezone

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE t (a int, b smallint, v int, PRIMARY KEY (a, b))")
    cluster.sql("production", "INSERT INTO t VALUES (1, 1, 1)")
    cluster.branch("wide", "ALTER TABLE t ALTER b TYPE bigint")
    time.sleep(3)
    then = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    cluster.sql("production", "UPDATE t SET v = 2")
    cluster.merge("wide")
    if not CONTROL:
        cluster.must("merge", "revert", "wide")
    code, answer = cluster.cli("branch", "create", "past", "--at", then)
    expect(answer if code else cluster.sql("past", "SELECT v FROM t"), [(1,)], "the branch of the past")


run(main)
