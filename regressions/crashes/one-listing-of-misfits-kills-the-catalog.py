"""One `branch misfits`, or the console's page of that branch, ends the catalog's leader.

Promise: no node dies within the limits; a misfit's reason and key are cut so that a listing can be held (docs/limits.md, O9, O10).
Trigger: 16 shards with 1,000 misfits each, whose keys and reasons have 1,000 characters, and a catalog of 256MB.
Right: the listing is given. The control's keys and values are short.

Status: fixed
"""

import signal
import subprocess

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=16, memory="512MB")
    cluster.kill("catalog-1", signal.SIGTERM)
    with open(f"{cluster.dir}/cluster.toml") as file:
        text = file.read()
    with open(f"{cluster.dir}/cluster.toml", "w") as file:
        file.write(text.replace("384MB", "256MB"))
    cluster.must("up")
    cluster.sql("production", "CREATE TABLE t (id text PRIMARY KEY, v text)")
    cluster.branch("b", "ALTER TABLE t ALTER v TYPE int USING v::int")
    size = 5 if CONTROL else 1000
    for first in range(0, 17_000, 1000):
        cluster.sql(
            "production",
            f"INSERT INTO t SELECT g || repeat('k', {size}), repeat('v', {size}) FROM generate_series({first}, {first + 999}) g",
        )
    cluster.must("branch", "wait", "b")
    try:
        code, _ = cluster.cli("branch", "misfits", "b", timeout=30)
    except subprocess.TimeoutExpired:
        code = "nothing"
    if not cluster.pids("catalog-1"):
        raise Bug(f"the catalog exited, and the command gave {code}")


run(main)
