"""While a drain of a dead node waits, the machine that replaces it starts the only replica empty, and that copy is moved on.

Promise: with one replica, "the new node refuses to start without [the old folder], unless it has --accept-data-loss"
(operating.md, Replace a machine).
Trigger: the only holder of the shard is dead. The operator first tries to drain it, which waits, and then replaces it.
Right: the new machine refuses, and the rows are there once it has the old folder. The control asks for no drain.

Status: fixed
"""

import os
import re
import shutil
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Bug, Cluster, expect, run, shard_node

ADDED = shard_node("production-0", PORT + 60)


def count(cluster):
    try:
        return cluster.sql("production", "SELECT count(*) FROM t")
    except psycopg2.Error as error:
        return str(error).splitlines()[0]


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-1'\n(.+\n)*", "", file.read_text()))
    cluster.must("up")

    cluster.kill("production-1")
    os.rename(cluster.data("production-1"), f"{cluster.dir}/old-disk")
    if not CONTROL:
        print(cluster.cli("config", "apply", str(drained), "--no-wait"))
    cluster.must("config", "replace", str(file), "production-1", "--host", "127.0.0.1", "--port", str(PORT + 62))
    code, answer = cluster.cli("start-node", "production-1")
    if code == 0:
        print(cluster.cli("config", "apply", str(drained), timeout=60))
        raise Bug(
            f"the new machine started without the folder or --accept-data-loss, and the table gives: {count(cluster)}"
        )
    expect("only replica" in str(answer), True, f"a refusal in {answer}")
    shutil.rmtree(cluster.data("production-1"), ignore_errors=True)
    os.rename(f"{cluster.dir}/old-disk", cluster.data("production-1"))
    cluster.start("production-1")
    expect(count(cluster), [(100,)], "the acknowledged rows")


run(main)
