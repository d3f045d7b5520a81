"""An older branch keeps every row across a merge that can be undone, and across its revert.

Trigger: a time column holds 24:00, and a merge makes it an interval. Production then updates each row, and reverts.
Right: a branch from before shows both rows throughout, whether or not it has a copy. With `control` the time is 23:00.

Status: fixed, checked
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (k int PRIMARY KEY, at time, n int)",
        f"INSERT INTO t VALUES (1, '12:00', 0), (2, '{23 if CONTROL else 24}:00', 0)",
    )
    cluster.branch("plain", "CREATE INDEX ON t (n)")
    cluster.branch("copy", "ALTER TABLE t ADD twice int GENERATED ALWAYS AS (n * 2) STORED")
    cluster.branch("change", "ALTER TABLE t ALTER at TYPE interval")

    def look():
        for branch in ("plain", "copy"):
            cluster.must("branch", "wait", branch)
            rows = cluster.sql(branch, "SELECT count(*) FROM t")[0][0]
            yield branch, rows, cluster.must("branch", "misfits", branch)["total"], cluster.cli(
                "branch", "verify", branch
            )[0]

    cluster.merge("change")
    seen = [list(look())]
    cluster.sql("production", "UPDATE t SET n = 1")
    seen.append(list(look()))
    cluster.must("merge", "revert", "change")
    seen.append(list(look()))
    right = [("plain", 2, 0, 0), ("copy", 2, 0, 0)]
    expect(seen, [right] * 3, "rows, misfits and verify's exit code after the merge, the update and the revert")


run(main)
