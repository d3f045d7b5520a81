"""Promise: `branch rebase` brings a branch to production's schema, and a branch with nothing of its own in a rewritten table follows it by itself.

Trigger: a rebase is under way, and is to bring in a table that the branch lacks so far. Another merge rewrites that table's values.
What happened: the rebase failed with "too large an expression; rebase the branch first".
If the rebase swapped just before the merge reached the mirror, the branch was left as `needs_rebase`.
Right: the branch is live, and shows the rewritten row. With `control` each merge comes before its rebase.

Status: fixed
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from lib import CONTROL, Cluster, expect, run, until


def rebase_around(cluster, folder, point, table):
    cluster.sql("production", f"CREATE TABLE {table} (id int PRIMARY KEY, v int)", f"INSERT INTO {table} VALUES (1, 1)")
    cluster.branch(table, f"ALTER TABLE {table} ALTER v TYPE bigint USING v * 100")
    if CONTROL:
        cluster.merge(table)
    (folder / "draft").write_text("freeze")
    (folder / "draft").rename(folder / point)
    rebase = subprocess.Popen(
        [f"{cluster.home}/anabranch", "branch", "rebase", "b", "--dir", cluster.dir],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        reached = folder / f"{point}.reached"
        until(reached.exists, 60, "the rebase did not start")
        if not CONTROL:
            cluster.merge(table)
        reached.unlink()
        output = rebase.communicate(timeout=120)[0]
    finally:
        rebase.kill()
    expect(rebase.returncode, 0, f"the exit code of the rebase that waited at {point} ({output.strip()})")

    def shown():
        return cluster.must("branch", "status", "b")["state"], cluster.sql("b", f"SELECT v FROM {table}")

    right, deadline = ("live", [(100,)]), time.time() + 20
    while shown() != right and time.time() < deadline:
        time.sleep(0.3)
    expect(shown(), right, f"the branch after the rebase that waited at {point}")


def main():
    with tempfile.TemporaryDirectory() as folder:
        os.environ["ANABRANCH_FAILPOINTS"] = folder
        cluster = Cluster(shards=2, memory="512MB")
        cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
        cluster.branch("b", "INSERT INTO t VALUES (1)")
        rebase_around(cluster, Path(folder), "catalog.switch.planned", "first")
        rebase_around(cluster, Path(folder), "catalog.switch.begun", "second")
        rebase_around(cluster, Path(folder), "catalog.switch.decided", "third")
        expect(cluster.sql("b", "SELECT id FROM t"), [(1,)], "the own row")


run(main)
