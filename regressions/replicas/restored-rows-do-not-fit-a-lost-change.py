"""A shard that was put back from a copy stays unreadable if its old rows do not fit a change that it has lost.

Promise (operating.md, When a shard waits): `--accept-data-loss` costs the writes that were lost, and no more.
Trigger: after the copy, production fills a column and merges NOT NULL. One shard of two is put back.
Right: its rows can be read. The control fills the column before the copy.

Status: open
"""

import shutil
import signal

import psycopg2

from lib import Bug, CONTROL, Cluster, run, until

NODE = "production-1"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        f"INSERT INTO t SELECT i, {'1' if CONTROL else 'NULL'} FROM generate_series(1, 10) i",
    )
    shard = f"{cluster.data(NODE)}/shard-1"
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(shard, f"{cluster.dir}/copy")
    cluster.start(NODE)
    cluster.sql("production", "UPDATE t SET n = 1")
    cluster.branch("b", "ALTER TABLE t ALTER n SET NOT NULL")
    cluster.merge("b")
    cluster.kill(NODE, signal.SIGTERM)
    shutil.rmtree(shard)
    shutil.copytree(f"{cluster.dir}/copy", shard)
    cluster.must("start-node", NODE, "--accept-data-loss=1")

    def readable():
        try:
            return cluster.sql("production", "SELECT count(*) FROM t")
        except psycopg2.Error:
            for node in cluster.nodes():
                if "do not fit" in node.get("problem", ""):
                    raise Bug(node["problem"]) from None

    until(readable, 60, "neither the rows nor the reason")


run(main)
