"""After all shard nodes were swapped, a catalog that restarts with the old file admits a schema that they cannot hold.

Right: the DDL gets 54000, as before the restart. In the control the catalog has the new file.

Status: fixed
"""
import re
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Cluster, expect, run, shard_node

COLUMNS = ", ".join(f"column_{n} text" for n in range(30))
TABLES = "".join(f"CREATE TABLE t{n} (id int PRIMARY KEY, {COLUMNS});" for n in range(700))


def outcome(cluster):
    try:
        cluster.sql("production", TABLES)
        return "accepted"
    except psycopg2.Error as error:
        return error.pgcode


def main():
    cluster = Cluster(shards=8, memory="512MB")
    assert outcome(cluster) == "54000"
    file = Path(cluster.dir, "cluster.toml")
    old = file.read_text()
    both = old + shard_node("production-2", PORT + 60) + shard_node("branch-2", PORT + 62)
    file.write_text(both)
    cluster.must("up")
    file.write_text(re.sub(r"\[\[node]]\nid = '(production|branch)-1'\n(.+\n)*", "", both))
    cluster.must("config", "apply", str(file))
    for node in ("production-1", "branch-1", "catalog-1"):
        cluster.kill(node)
    if not CONTROL:
        file.write_text(old)
    cluster.start("catalog-1")
    cluster.leader("control")
    expect(outcome(cluster), "54000", "700 tables")


run(main)
