"""A gateway that was stopped and taken out of the file still works with its old certificate.

No other node has restarted with the new file, and then production's nodes come back one by one with empty disks.
Right: after `config apply` it gets no row, and says why. It works again once a file that has it is applied. A gateway
that runs is not retired. The control applies the file that has it.

Status: fixed
"""
import os
import re
import shutil
import time
from pathlib import Path

import psycopg2
from lib import CONTROL, Cluster, expect, rows, run, until

REPLICAS = int(os.environ.get("REPLICAS", "1"))
GATEWAY = "production-gateway-2"


def main():
    cluster = Cluster(shards=1, replicas=REPLICAS, gateways=2, memory="512MB")
    file, without = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "without.toml")
    without.write_text(re.sub(rf"\[\[node]]\nid = '{GATEWAY}'\n(.+\n)*", "", file.read_text()))
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")

    def serves():
        try:
            connection = psycopg2.connect(cluster.url(gateway=2), connect_timeout=8)
            return rows(connection, "SELECT id FROM t") == [(1,)]
        except psycopg2.Error:
            return False

    cluster.must("config", "apply", str(without))
    expect(serves(), True, "that a running gateway stays")
    cluster.kill(GATEWAY)
    cluster.must("config", "apply", str(file if CONTROL else without))
    for node in [f"production-{n + 1}" for n in range(REPLICAS) if REPLICAS > 1]:
        cluster.kill(node)
        shutil.rmtree(cluster.data(node))
        cluster.start(node)
    cluster.cli("start-node", GATEWAY)
    time.sleep(5)
    expect(serves(), CONTROL, "whether the retired gateway serves")
    expect("taken out of the cluster" in str(cluster.nodes()), not CONTROL, "whether status says why")
    cluster.must("config", "apply", str(file))
    until(serves, 60, "the gateway does not come back")


run(main)
