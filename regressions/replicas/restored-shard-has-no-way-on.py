"""Production that has lost a change of schema, and whose later folders are gone, has no way on.

Promise (operating.md, When a shard waits): `--accept-data-loss` costs the writes that were lost, and no more.
Trigger: one shard of two is put back from before a merge, and then both are. One shard alone then answers no statement, and no DDL works.
Right: with the operator's word, one shard repeats the merge on its rows, and the catalog gives up what all have lost.
The control puts nothing back.

Status: fixed, checked
"""

import shutil
import signal

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run, until

NODE = "production-1"


def copy(cluster):
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(cluster.data(NODE), f"{cluster.dir}/copy")
    cluster.start(NODE)


def put_back(cluster, *shards):
    cluster.kill(NODE, signal.SIGTERM)
    for shard in () if CONTROL else shards:
        shutil.rmtree(f"{cluster.data(NODE)}/shard-{shard}")
        shutil.copytree(f"{cluster.dir}/copy/shard-{shard}", f"{cluster.data(NODE)}/shard-{shard}")
    cluster.must("start-node", NODE, *(f"--accept-data-loss={shard}" for shard in shards))


def soon(cluster, statement):
    errors = []

    def attempt():
        try:
            return [cluster.sql("production", statement)]
        except psycopg2.Error as error:
            errors.append(error)

    try:
        return until(attempt, 60, "")[0]
    except TimeoutError:
        raise Bug(f"{statement}: {errors[-1]}") from None


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int, old text)",
        "INSERT INTO t SELECT i, i, 'x' FROM generate_series(1, 10) i",
    )
    # The copy holds a hidden column, for the revert of this merge.
    cluster.branch("b", "ALTER TABLE t DROP old")
    cluster.merge("b")
    copy(cluster)
    cluster.sql("b", "ALTER TABLE t ALTER n TYPE bigint USING n * 100", "CREATE INDEX ON t (n)")
    cluster.merge("b")
    cluster.sql("production", "CREATE TABLE later (id int PRIMARY KEY)")

    put_back(cluster, 1)
    expect(soon(cluster, "SELECT sum(n) FROM t WHERE n > 0"), [(5500,)], "the sum after one shard's loss")
    soon(cluster, "CREATE TABLE after_one (id int PRIMARY KEY)")
    cluster.must("merge", "revert", "b")
    expect(cluster.sql("production", "SELECT sum(n) FROM t"), [(55,)], "the sum after the revert")

    put_back(cluster, 0, 1)
    cluster.must("branch", "drop", "b")
    soon(cluster, f"CREATE TABLE {'other' if CONTROL else 'later'} (id int PRIMARY KEY)")
    cluster.branch("c", "ALTER TABLE t ADD old int DEFAULT 1")
    cluster.merge("c")
    expect(cluster.sql("production", "SELECT sum(n), sum(old) FROM t"), [(55, 10)], "the sums after the loss of all")
    cluster.must("branch", "verify", "c")
    cluster.all_up()


run(main)
