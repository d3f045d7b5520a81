"""A read error on one of three replicas ends an approved merge as refused.

Promise: a replica with a failing disk hands over, and a fault of a minority costs only time.
Trigger: reads of the production leader's files fail with EIO while `merge apply` runs. The other two replicas are sound. Needs gcc.
Right: the merge is applied. With `control` no read fails.

Status: fixed
"""

import signal

from disks import FAILED_READS, Disks
from lib import Bug, CONTROL, Cluster, expect, run, until


def main():
    disks = Disks(FAILED_READS)
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT g, g FROM generate_series(1, 30000) g",
    )
    cluster.branch("cents", "ALTER TABLE t ALTER n TYPE bigint USING n * 100")
    cluster.must("merge", "request", "cents")
    cluster.must("merge", "approve", "cents")
    cluster.kill("production-1", signal.SIGTERM)
    cluster.start("production-1")  # Nothing is cached now.
    until(lambda: cluster.leader() == "production-1", 120, "the preferred replica does not lead")
    if not CONTROL:
        disks.spoil("production-1")
    code, merge = cluster.cli("merge", "apply", "cents", timeout=90)
    if code:
        raise Bug(f"merge apply exited {code}: {merge.get('state')}, {merge.get('problem')}")
    expect(cluster.sql("production", "SELECT n FROM t WHERE id = 7"), [(700,)], "the row")


run(main)
