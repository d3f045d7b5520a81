"""Promise: a reset discards the branch's own writes. The branch then equals production, and other branches go on.

Trigger: a paused branch has deleted a row. Another branch merges a new primary key. The first is resumed, and reset at once, while it
still builds the table that follows production. Right: the row is back, and every node is up. The control waits before the reset.

Status: fixed
"""

import subprocess
import time

from lib import Bug, CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (a int, id int, code int NOT NULL, pad text, PRIMARY KEY (a, id))",
        "INSERT INTO t SELECT 1, n, -n, md5(n::text) FROM generate_series(1, 1500000) n",
    )
    cluster.branch("old", "DELETE FROM t WHERE a = 1 AND id = 7")
    cluster.must("branch", "pause", "old")
    cluster.branch("rekey", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)")
    cluster.merge("rekey", "--keep", "0")
    cluster.must("branch", "wait", "rekey")
    cluster.must("branch", "resume", "old")
    if CONTROL:
        cluster.must("branch", "wait", "old")
    try:
        code, answer = cluster.cli("branch", "reset", "old", timeout=60)
    except subprocess.TimeoutExpired:
        code, answer = None, "no answer in 60 s"
    print(code, answer)
    if not cluster.pids("branch-1"):
        cluster.cli("start-node", "branch-1")
        time.sleep(15)
        raise Bug(f"the reset ended branch-1; running 15 s after a restart: {bool(cluster.pids('branch-1'))}")
    cluster.must("branch", "wait", "old")
    expect(
        cluster.sql("old", "SELECT count(*) FROM t WHERE a = 1 AND id = 7"), [(1,)], "rows with id 7 after the reset"
    )


run(main)
