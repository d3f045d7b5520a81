"""Nodes that are put back to before a move never hear of it from a node that was added since.

Promise: a node with an old disk catches up before it answers.
Trigger: the only replica moves to an added node. The catalog, the gateway and the first holder then get their old folders back.
Right: the count includes the rows that the added node holds, or is refused with the reason until that node stops. The control leaves the catalog as it is.

Status: fixed, checked
"""

import re
import shutil
import time
from pathlib import Path

import psycopg2

from lib import CONTROL, PORT, Cluster, expect, run, shard_node, until

REASON = "shard 0 was moved to production-2"
ADDED = shard_node("production-2", PORT + 60)


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.kill()
    shutil.copytree(f"{cluster.dir}/data", f"{cluster.dir}/images")
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-1'\n(.+\n)*", "", file.read_text()))
    cluster.must("config", "credentials", str(file))
    cluster.must("up")
    cluster.must("config", "apply", str(drained))
    cluster.sql("production", "INSERT INTO t VALUES (2)")

    cluster.kill()
    for node in ["production-1", "production-gateway-1"] + ([] if CONTROL else ["catalog-1"]):
        shutil.rmtree(cluster.data(node))
        shutil.copytree(f"{cluster.dir}/images/{node}", cluster.data(node))
    cluster.must("up")
    time.sleep(5)  # Each node asks another every second.
    try:
        found = cluster.sql("production", "SET statement_timeout = '5s'", "SELECT count(*) FROM t")
    except psycopg2.Error as error:
        expect((CONTROL, error.pgcode, REASON in str(error)), (False, "55000", True), f"the refusal: {error}")
        expect(REASON in str(cluster.cli("status")[1]), True, "that status says why")
        expect(REASON in str(cluster.cli("config", "apply", str(file))[1]), True, "that the node is not taken in")
        cluster.kill("production-2")
        until(lambda: REASON not in str(cluster.cli("status")[1]), 60, "the end of the refusal")
        expect(cluster.sql("production", "SELECT count(*) FROM t"), [(1,)], "the rows of the copy")
        return
    expect(found, [(2,)], "the acknowledged rows")


run(main)
