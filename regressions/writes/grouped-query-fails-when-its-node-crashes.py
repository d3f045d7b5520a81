"""A DISTINCT or GROUP BY of many groups at REPEATABLE READ gets 40001 when the node that it reads from crashes, though every replica has its snapshot.

Promise: REPEATABLE READ reads one snapshot across changes of leader, and its only limit is 72000. transactions.md lists when a query fails
with its node, and groups are not among those cases.
Trigger: the shard's leader is killed during a SELECT DISTINCT of a few seconds. Right: its result.
With `control` it has no DISTINCT, and the leader is killed in the same way.

Cause: `ShardSession.openCursors` lets only an `Operation.Select` resume, and `PlanRunner.tryToStart` runs a statement again after a lost
snapshot only if it is alone, even when it has sent no row and its transaction has written nothing.

Status: fixed, checked
"""

import threading

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run

ROWS = 20_000


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    connection = cluster.connect()
    rows(
        connection,
        "CREATE TABLE t (id int PRIMARY KEY, words text)",
        f"INSERT INTO t SELECT n, 'w' || n FROM generate_series(1, {ROWS}) n",
    )
    query = (
        f"SELECT {'' if CONTROL else 'DISTINCT'} id, repeat(words, 200) FROM t WHERE md5(repeat(words, 20000)) <> ''"
    )
    rows(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM t")
    threading.Timer(2, cluster.kill, [cluster.leader()]).start()
    try:
        expect(len(rows(connection, query)), ROWS, "the rows")
    except psycopg2.errors.SerializationFailure as error:
        raise Bug(f"the query failed: {error}") from None


run(main)
