"""Dropped values are purged by the time a replica is `settled`, which it is once it has nothing left to delete.

Trigger: the first branch drops a column, and merges with `--keep 0s`, within 20 s of its creation.
Right: when the branch replica says `settled`, no table file of it holds the values. With `control` the merge comes 30 s later.

Status: fixed
"""

import glob
import time

from lib import CONTROL, Cluster, expect, run, until


def holds(path):
    try:
        with open(path, "rb") as file:
            return b"QZXJWVSECRET" in file.read()
    except FileNotFoundError:
        return False


def main():
    c = Cluster(shards=1)
    c.sql(
        "production",
        "CREATE TABLE t (k int PRIMARY KEY, secret text)",
        "INSERT INTO t SELECT g, 'QZXJWVSECRET' || gen_random_uuid() FROM generate_series(1, 20000) g",
    )
    c.branch("b", "ALTER TABLE t DROP secret")
    time.sleep(30 if CONTROL else 0)
    c.merge("b", "--keep", "0s")
    time.sleep(2)
    until(lambda: all(n["shards"][0]["settled"] for n in c.nodes() if n["id"] == "branch-1"), 120, "not settled")
    files = glob.glob(f"{c.data('branch-1')}/**/*.sst", recursive=True)
    expect([path for path in files if holds(path)], [], "files of a settled replica that hold the dropped values")


run(main)
