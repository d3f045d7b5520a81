"""Production is put back torn. `up` waits for three minutes, and a live branch shows half a transaction in silence.

Right: `up` returns and names the shard that refuses, and so does `branch list`, until the loss is accepted.
The control puts back only the branch cluster.

Status: fixed, checked
"""

import shutil
import signal
import subprocess

from lib import CONTROL, Bug, Cluster, expect, run, until

LOST = "shard 1 has lost work"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT i, 1 FROM generate_series(1, 10) i",
    )
    cluster.branch("b")
    folders = [cluster.data("branch-1")] + ([] if CONTROL else [f"{cluster.data('production-1')}/shard-1"])
    cluster.must("down")
    for n, folder in enumerate(folders):
        shutil.copytree(folder, f"{cluster.dir}/copy-{n}")
    cluster.must("up")
    cluster.sql("production", "UPDATE t SET n = 2")
    cluster.must("down")
    for n, folder in enumerate(folders):
        shutil.rmtree(folder)
        shutil.move(f"{cluster.dir}/copy-{n}", folder)
    for node in "production-1", "catalog-1":
        cluster.start(node)
    if not CONTROL:
        until(lambda: LOST in str([n for n in cluster.nodes() if n["role"] == "catalog"]), 90, "no loss was noticed")

    try:
        expect(LOST in str(cluster.must("up", timeout=120)), not CONTROL, "whether `up` names the loss")
    except subprocess.TimeoutExpired:
        raise Bug("`up` does not return") from None
    expect(LOST in str(cluster.must("branch", "status", "b")), not CONTROL, "whether the branch names the loss")

    cluster.kill("production-1", signal.SIGTERM)
    cluster.must("start-node", "production-1", "--accept-data-loss", "1")
    cluster.all_up()
    expect(LOST in str(cluster.must("branch", "status", "b")), False, "whether it is named once it is accepted")


run(main)
