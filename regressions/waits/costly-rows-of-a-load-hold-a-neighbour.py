"""One branch's load delays no other branch, also while it commits.

Trigger: one UPDATE on a branch, of 2 million rows. The index of 700 neighbouring ones takes a few milliseconds a row.
Right: its commit holds no write of another branch for 100 ms. The control's rows are all cheap.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, rows, run
from timing import Probes


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT generate_series(1, 2000000), 0",
    )
    cluster.branch("other")
    cluster.branch("costly", "CREATE INDEX ON t (md5(repeat('abcdef', n)))")
    load = f"UPDATE t SET n = CASE WHEN id > 1999300 THEN {1 if CONTROL else 60_000} ELSE 1 END"
    costly = cluster.connect("costly")

    def commit():
        expect(rows(costly, "COMMIT", "SELECT count(*) FROM t WHERE n > 0"), [(2_000_000,)], "the rows")

    with Probes(cluster, database="other") as probes:
        rows(costly, "BEGIN", load)
        slowest = probes.slowest_beside("the commit", commit)
    probes.require(100, slowest)


run(main)
