"""One `branch misfits`, or the console's page of that branch, ends a branch node or the catalog's leader.

Promise: no node dies within the limits; a misfit's reason and key are cut so that a listing can be held (docs/limits.md).
Trigger: 16 shards with 1,000 misfits each, whose reasons and two key parts have 1,000 characters, and a catalog of 256MB.
Right: the listing is given. The control's keys and values are short. MEMORY sets the shard nodes' size.

Status: fixed
"""

import os
import signal
import subprocess

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=16, memory=os.environ.get("MEMORY", "512MB"))
    cluster.kill("catalog-1", signal.SIGTERM)
    with open(f"{cluster.dir}/cluster.toml") as file:
        text = file.read()
    with open(f"{cluster.dir}/cluster.toml", "w") as file:
        file.write(text.replace("384MB", "256MB"))
    cluster.must("up")
    cluster.sql("production", "CREATE TABLE t (id text, part text, v text, PRIMARY KEY (id, part))")
    cluster.branch("b", "ALTER TABLE t ALTER v TYPE int USING v::int")
    size = 5 if CONTROL else 1000
    for first in range(0, 17_000, 1000):
        cluster.sql(
            "production",
            f"INSERT INTO t SELECT g || repeat('k', {size}), repeat('p', {size}), repeat('v', {size}) FROM generate_series({first}, {first + 999}) g",
        )
    cluster.must("branch", "wait", "b")
    cluster.all_up()
    try:
        code, _ = cluster.cli("branch", "misfits", "b", timeout=30)
    except subprocess.TimeoutExpired:
        code = "nothing"
    gone = [node for node in ("branch-1", "catalog-1") if not cluster.pids(node)]
    if gone or code:
        raise Bug(f"{gone} exited, and the command gave {code}")


run(main)
