"""One node on another cluster's folder makes its peers refuse a healthy third node for good, and the shard stops.

Promise: a replica with another group's id takes no part; one wrong disk of three may cost time; the remedy that `status` names,
"give it its own or an empty one", ends the trouble.
Trigger: a second cluster once had `config replace production-3`. Its folder of production-2 is attached to production-2 of this
cluster by mistake. The operator reads `status`, gives the node an empty folder, and at last restarts everything.
Right: production takes writes throughout, and all nodes are up in the end. The control leaves out the other cluster's replacement.

Status: fixed
"""

import shutil
import signal
import subprocess
import time

from lib import CONTROL, Cluster, HOME, expect, run


def write(cluster, n):
    url = cluster.url()
    assert url
    try:
        done = subprocess.run(
            ["psql", "-X", url, "-c", f"INSERT INTO t VALUES ({n})"], capture_output=True, text=True, timeout=30
        )
        return (done.stdout + done.stderr).strip()[:100]
    except subprocess.TimeoutExpired:
        return "no answer"


def try_cli(cluster, *words):
    try:
        return cluster.cli(*words, timeout=15)[0]
    except subprocess.TimeoutExpired:
        return "no answer"


def down(cluster):
    found = [(n["id"], n.get("problem")) for n in cluster.nodes() if not n["up"]]
    print("not up:", found, flush=True)
    return [node for node, _ in found]


def main():
    other = Cluster(shards=1, replicas=3, memory="512MB")
    if not CONTROL:
        other.kill("production-3")
        shutil.rmtree(other.data("production-3"))
        subprocess.run(
            [
                f"{HOME}/anabranch",
                "config",
                "replace",
                f"{other.dir}/cluster.toml",
                "production-3",
                "--host",
                "127.0.0.1",
            ],
            check=True,
            capture_output=True,
        )
        other.must("up")
    other.must("down")

    real = Cluster(shards=1, replicas=3, memory="512MB")
    real.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (0)")
    real.kill("production-2", signal.SIGTERM)
    shutil.rmtree(real.data("production-2"))
    shutil.copytree(other.data("production-2"), real.data("production-2"))
    try_cli(real, "start-node", "production-2")
    time.sleep(5)
    down(real)
    got = {"with the wrong folder": write(real, 1)}
    print(got, flush=True)

    real.kill("production-2", signal.SIGTERM)
    shutil.rmtree(real.data("production-2"))
    try_cli(real, "start-node", "production-2")
    time.sleep(5)
    down(real)
    got["with an empty folder"] = write(real, 2)
    print(got, flush=True)

    real.must("down")
    try_cli(real, "up")
    time.sleep(10)
    got["after a restart of all"] = write(real, 3)
    right = {**dict.fromkeys(got, "INSERT 0 1"), "not up": []}
    expect({**got, "not up": down(real)}, right, "production")


run(main)
