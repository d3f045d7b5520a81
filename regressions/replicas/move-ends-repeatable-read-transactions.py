"""A REPEATABLE READ transaction fails with 72000 when its shard's lead goes to a replica that a move copied by snapshot.

Promise: "Every replica keeps the snapshot, so it outlives a change of leader", and a move is not among the listed
causes of 72000 (transactions.md, REPEATABLE READ).
Trigger: all REPLICAS of a shard of 200 MB move while the transaction is idle. No node restarts, and no query is running.
Right: its next query gives the snapshot's rows, whether the move has ended or says that it waits. The move ends
after the transaction. In the control the shard is small, and so moves by its log.

Status: fixed
"""

import os
import re
import time
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Cluster, expect, rows, run, shard_node

REPLICAS = int(os.environ.get("REPLICAS", "1"))
ADDED = "".join(shard_node(f"production-{4 + n}", PORT + 60 + 2 * n, memory="768MB") for n in range(REPLICAS))
# Each new replica waits for a minute in any case.
PATIENCE = 30 + 75 * REPLICAS


def main():
    cluster = Cluster(shards=1, replicas=REPLICAS)
    connection = cluster.connect()
    rows(connection, "CREATE TABLE t (id serial PRIMARY KEY, pad bytea)")
    for _ in range(200):
        connection.cursor().execute("INSERT INTO t (pad) VALUES (%s)", [os.urandom(10 if CONTROL else 1 << 20)])
    file, drained = Path(cluster.dir, "cluster.toml"), Path(cluster.dir, "drained.toml")
    file.write_text(file.read_text() + ADDED)
    drained.write_text(re.sub(r"\[\[node]]\nid = 'production-[123]'\n(.+\n)*", "", file.read_text()))
    cluster.must("up")

    rows(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM t")
    cluster.sql("production", "INSERT INTO t (pad) VALUES (NULL)")
    cluster.must("config", "apply", str(drained), "--no-wait")
    end = time.time() + PATIENCE
    while (moves := cluster.api("GET", "/config/moves")["moves"]) and time.time() < end:
        time.sleep(1)
    try:
        got = rows(connection, "SELECT count(*) FROM t")
    except psycopg2.Error as error:
        got = f"{error.pgcode} {str(error).splitlines()[0]}"
    expect(got, [(200,)], "the snapshot's rows")
    if moves:
        expect("waits for a transaction" in str(cluster.nodes()), True, "that status says why the move waits")
    rows(connection, "COMMIT")
    cluster.must("config", "apply", str(drained), timeout=60)
    expect(rows(connection, "SELECT count(*) FROM t"), [(201,)], "the rows after the move")


run(main)
