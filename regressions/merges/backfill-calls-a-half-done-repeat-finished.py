"""A backfill exits 0 only if it changed each row exactly once, and a stopped one carries on where it was.

Before `upgrade finish`, the new command finishes a backfill. The command of 0.4.0 repeats it and is stopped midway.
The new command is then run to carry it on. The control repeats it with the new command too.
RELEASED_040 names a built release 0.4.0.

Status: fixed
"""
import os
import subprocess

from lib import CONTROL, HOME, Cluster, expect, rows, run, until

OLD = os.environ["RELEASED_040"]
UPDATE = "UPDATE t SET n = n + 1"


def main():
    cluster = Cluster(shards=1, home=OLD)
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT g, 0 FROM generate_series(1, 2000) g",
    )
    cluster.home = HOME
    cluster.must("restart", "catalog-1")
    cluster.must("backfill", UPDATE)
    holder = cluster.connect()
    rows(holder, "BEGIN", "SELECT * FROM t WHERE id = 1000 FOR UPDATE")
    command = f"{HOME if CONTROL else OLD}/anabranch"
    repeat = subprocess.Popen([command, "backfill", UPDATE, "--repeat", "--dir", cluster.dir])
    try:
        until(lambda: cluster.sql("production", "SELECT 1 FROM t WHERE n = 2 LIMIT 1"), 40, "no batch")
    finally:
        repeat.kill()
        repeat.wait()
    rows(holder, "ROLLBACK")
    print(cluster.must("backfill", UPDATE))
    counts = cluster.sql("production", "SELECT n, count(*) FROM t GROUP BY n ORDER BY n")
    expect(counts, [(2, 2000)], "the rows after the backfill exited 0")


run(main)
