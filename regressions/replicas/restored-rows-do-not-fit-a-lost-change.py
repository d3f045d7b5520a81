"""A shard that was put back from a copy stays unreadable if its old rows do not fit a change that it has lost.

Promise (operating.md, When a shard waits): `--accept-data-loss` costs the writes that were lost, and no more.
Trigger: after the copy, production mends its rows and merges NOT NULL and a conversion. One shard of two is put back.
Right: the operator can read and mend its rows in the database that `status` names, and then production has every row.
The control mends the rows before the copy.

Status: fixed, checked
"""

import re
import shutil
import signal

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run, until

NODE = "production-1"
MEND = "UPDATE t SET n = 1, v = id::text"
READ = "SELECT id, v FROM t WHERE id > 0 ORDER BY id"


def state_of(connection, statement):
    try:
        rows(connection, statement)
    except psycopg2.Error as error:
        return error.pgcode


def mend(cluster, problem, own):
    named = re.search(r"in the database (\w+)", problem)
    if not named:
        raise Bug(problem)
    shard = psycopg2.connect(cluster.url().rsplit("/", 1)[0] + "/" + named[1])
    shard.autocommit = True
    other = min(set(range(1, 21)) - set(own))
    expect(rows(shard, READ), [(i, "bad") for i in own], "the old rows")
    expect(rows(shard, f"SELECT * FROM t WHERE id = {other}"), [], "a row of another shard")
    expect(rows(shard, "SELECT count(*) FROM t WHERE id <= (SELECT max(id) FROM t)"), [(len(own),)], "a subquery")
    expect(rows(shard, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM t"), [(len(own),)], "a snapshot")
    rows(shard, "COMMIT")
    for statement in (
        f"INSERT INTO t VALUES ({other}, 1, '1')",
        f"UPDATE t SET id = {other} WHERE id = {own[0]}",
        "CREATE TABLE u (id int PRIMARY KEY)",
    ):
        expect(state_of(shard, statement), "0A000", statement)
    rows(shard, f"DELETE FROM t WHERE id = {own[0]}", f"INSERT INTO t VALUES ({own[0]}, NULL, 'bad')")
    rows(shard, "BEGIN", MEND, "COMMIT")


def main():
    cluster = Cluster(memory="512MB")
    client = cluster.connect()
    rows(client, "CREATE TABLE t (id int PRIMARY KEY, n int, v text)")
    own = []
    for i in range(1, 21):
        before = rows(client, "SELECT * FROM anabranch_positions()")
        rows(client, f"INSERT INTO t VALUES ({i}, NULL, 'bad')")
        if rows(client, "SELECT * FROM anabranch_positions()")[1] != before[1]:
            own.append(i)
    if CONTROL:
        rows(client, MEND)
    shard = f"{cluster.data(NODE)}/shard-1"
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(shard, f"{cluster.dir}/copy")
    cluster.start(NODE)
    cluster.sql("production", MEND)
    cluster.branch("b", "ALTER TABLE t ALTER n SET NOT NULL, ALTER v TYPE int USING v::int")
    cluster.merge("b")
    try:
        psycopg2.connect(cluster.url() + "_shard_1")
        raise Bug("a shard is a database although no loss is accepted")
    except psycopg2.OperationalError as error:
        expect("does not exist" in str(error), True, str(error))
    cluster.kill(NODE, signal.SIGTERM)
    shutil.rmtree(shard)
    shutil.copytree(f"{cluster.dir}/copy", shard)
    cluster.must("start-node", NODE, "--accept-data-loss=1")

    def readable():
        try:
            return cluster.sql("production", READ)
        except psycopg2.Error:
            return None

    def misfits():
        return next((n["problem"] for n in cluster.nodes() if "do not fit" in n.get("problem", "")), None)

    if not CONTROL:
        problem = until(misfits, 60, "status does not give the reason")
        readable()  # The gateway now has a plan for the later schema.
        mend(cluster, problem, own)
    expect(
        until(readable, 60 if CONTROL else 150, "the shard stays behind"),
        [(i, i) for i in range(1, 21)],
        "production's rows",
    )
    cluster.all_up()
    cluster.sql("production", "CREATE TABLE u (id int PRIMARY KEY)")


run(main)
