"""A REPEATABLE READ transaction fails with 72000 when its shard's lead goes to a replica that a move copied by snapshot.

Promise: "Every replica keeps the snapshot, so it outlives a change of leader", and a move is not among the listed
causes of 72000 (transactions.md, REPEATABLE READ).
Trigger: a shard of 200 MB moves while the transaction is idle. No node restarts, and no query is running.
Right: its next query gives the snapshot's rows. In the control the shard is small, and so moves by its log.

Status: open, unchecked
"""

import os
import re
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Cluster, expect, rows, run, shard_node

ADDED = shard_node("production-2", PORT + 60, memory="768MB")


def main():
    cluster = Cluster(shards=1)
    connection = cluster.connect()
    rows(connection, "CREATE TABLE t (id serial PRIMARY KEY, pad bytea)")
    for _ in range(200):
        connection.cursor().execute("INSERT INTO t (pad) VALUES (%s)", [os.urandom(10 if CONTROL else 1 << 20)])
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-1'\n(.+\n)*", "", file.read_text()))
    cluster.must("up")

    rows(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM t")
    cluster.sql("production", "INSERT INTO t (pad) VALUES (NULL)")
    cluster.must("config", "apply", str(drained))
    try:
        got = rows(connection, "SELECT count(*) FROM t")
    except psycopg2.Error as error:
        got = f"{error.pgcode} {str(error).splitlines()[0]}"
    expect(got, [(200,)], "the snapshot's rows")


run(main)
