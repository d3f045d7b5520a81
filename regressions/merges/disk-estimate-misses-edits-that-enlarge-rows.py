"""Promise: a merge is refused if production lacks the disk for it (docs/merging.md), which takes a fair estimate.

Trigger: a branch gives each of 20,000 small rows 640 characters that hardly compress.
Right: the estimate of disk is at least half of those characters' 6.4 MB of entropy. The control adds nothing to the rows.

Status: fixed
"""

from lib import Bug, CONTROL, Cluster, run

ROWS = 20_000


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, body text)")
    cluster.sql("production", f"INSERT INTO t SELECT g, g FROM generate_series(1, {ROWS}) g")
    hashes = 0 if CONTROL else 20
    value = " || ".join(["upper(body)", *[f"md5(body || '{i}')" for i in range(hashes)]])
    cluster.branch("b", f"ALTER TABLE t ALTER body TYPE text USING {value}")
    estimate = cluster.must("merge", "request", "b")["estimate"]["disk_bytes"]
    if estimate < ROWS * hashes * 16 / 2:
        raise Bug(f"the estimate is {estimate} bytes, and the new values alone take {ROWS * hashes * 16}")


run(main)
