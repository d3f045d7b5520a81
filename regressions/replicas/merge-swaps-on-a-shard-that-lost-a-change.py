"""A merge that is under way swaps on a shard that has lost a change of schema, which then never answers again.

Promise (operating.md, When a shard waits, and `status`): the schema cannot change while a shard is behind.
Trigger: a merge is built, another table is created, and one shard is put back from a copy made between the two. The
merge then swaps: here by `merge swap`, but one that was still building does so by itself, before anybody can cancel it.
The shard gets a schema under a version that means another schema on its peers. It answers every statement with 40001.
Cause: only DDL asks `StalenessCheck.lookAgain`. `SwitchDriver.attempt` arms without comparing the shards' versions
with the catalog's, and `SwitchApplier.swap` takes the plan from whatever version the shard has.
Right: the swap is refused or waits, and the shard answers again with its latest folder.
The control cancels the merge instead.

Status: fixed
"""

import shutil
import signal
import subprocess
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run, until

NODE = "production-1"


def problems(cluster):
    return " ".join(node.get("problem", "") for node in cluster.nodes())


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT i, i FROM generate_series(1, 10) i",
    )
    cluster.branch("b", "ALTER TABLE t ALTER n TYPE bigint USING n * 100")
    cluster.merge("b", "--postpone-swap")
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(f"{cluster.data(NODE)}/shard-1", f"{cluster.dir}/copy")
    cluster.start(NODE)
    cluster.sql("production", "CREATE TABLE later (id int PRIMARY KEY)")

    cluster.kill(NODE, signal.SIGTERM)
    shutil.move(f"{cluster.data(NODE)}/shard-1", f"{cluster.dir}/latest")
    shutil.copytree(f"{cluster.dir}/copy", f"{cluster.data(NODE)}/shard-1")
    cluster.start(NODE)
    until(lambda: "older than the catalog" in problems(cluster), 30, "the loss was not noticed")
    if not CONTROL:
        try:
            cluster.cli("merge", "swap", "b", timeout=10)
        except subprocess.TimeoutExpired:
            pass
    cluster.cli("merge", "cancel", "b")

    cluster.kill(NODE, signal.SIGTERM)
    shutil.rmtree(f"{cluster.data(NODE)}/shard-1")
    shutil.move(f"{cluster.dir}/latest", f"{cluster.data(NODE)}/shard-1")
    cluster.start(NODE)
    end = time.time() + 20
    while True:
        try:
            sums = cluster.sql("production", "SELECT count(*) FROM later", "SELECT sum(n) FROM t")
            return expect(sums, [(55,)], "the sum, which no merge has changed")
        except psycopg2.Error as error:
            if time.time() > end:
                raise Bug(f"the shard gives {error.pgcode}, and status says: {problems(cluster)[-90:]}") from None
            time.sleep(0.5)


run(main)
