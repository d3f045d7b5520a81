"""`config replace` of a node that holds the only copy of a shard succeeds, and production goes on without that shard's rows.

Promise: `config replace` refills a shard or catalog node on a new machine; only `--accept-data-loss`, or old copies on all
replicas, loses writes. The alert DiskFilling advises to "replace the machine with a larger one".
Trigger: with `replicas = 1`, the healthy production node is stopped cleanly and replaced as operating.md says. Nothing fails.
Right: the command refuses, or the new node refuses or waits. It must not answer with an empty database, and shut the data out.
The control has three replicas.

Status: fixed
"""

import os
import signal
import subprocess

import psycopg2

from lib import CONTROL, Cluster, HOME, expect, run


def main():
    cluster = Cluster(shards=2, replicas=3 if CONTROL else 1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    cluster.kill("production-1", signal.SIGTERM)
    done = subprocess.run(
        [
            f"{HOME}/anabranch",
            "config",
            "replace",
            f"{cluster.dir}/cluster.toml",
            "production-1",
            "--host",
            "127.0.0.2",
        ],
        capture_output=True,
        text=True,
    )
    print(done.returncode, done.stdout, done.stderr)
    if done.returncode:
        return
    os.rename(cluster.data("production-1"), f"{cluster.dir}/disk-of-the-old-machine")
    if cluster.cli("start-node", "production-1")[0]:
        return
    try:
        cluster.all_up(30)
    except TimeoutError:
        return
    try:
        found = cluster.sql("production", "SELECT count(*) FROM t")
    except psycopg2.Error as error:
        found = f"{error.pgcode} {error}"
    expect(found, [(100,)], "status says that all nodes are up, and the acknowledged rows")


run(main)
