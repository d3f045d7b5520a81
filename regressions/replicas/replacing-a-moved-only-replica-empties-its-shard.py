"""A machine that replaces the holder of an only replica starts it empty, if that replica has moved.

Promise: a new machine does not start an only replica empty without `--accept-data-loss`.
Trigger: the shard moves to an added node, to which the cluster file alone would give nothing. That node is then replaced.
Right: the new machine refuses, each time, and starts once it has the old one's folder. The control keeps the folder.

Status: fixed
"""

import os
import re
import shutil
import signal
from pathlib import Path

from lib import CONTROL, PORT, Cluster, expect, run, shard_node

ADDED = shard_node("production-2", PORT + 60)


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-1'\n(.+\n)*", "", file.read_text()))
    cluster.must("config", "credentials", str(file))
    cluster.start("production-2")
    cluster.must("config", "apply", str(drained))

    cluster.kill("production-2", signal.SIGTERM)
    cluster.must("config", "replace", str(file), "production-2", "--host", "127.0.0.2")
    if not CONTROL:
        os.rename(cluster.data("production-2"), f"{cluster.dir}/old-disk")
        for _ in range(2):
            code, answer = cluster.cli("start-node", "production-2")
            expect(code != 0 and "only replica" in str(answer), True, f"a refusal in {answer}")
        shutil.rmtree(cluster.data("production-2"))
        os.rename(f"{cluster.dir}/old-disk", cluster.data("production-2"))
    cluster.start("production-2")
    expect(cluster.sql("production", "SELECT count(*) FROM t"), [(100,)], "the acknowledged rows")


run(main)
