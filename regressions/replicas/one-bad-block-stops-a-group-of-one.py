"""Promise: with one replica, damage that the documents say is harmless stops the whole shard.

1. docs/replication.md, Damaged files: the only replica "works on. Only a read of the bad block fails". But the first
   read of a bad block makes it discard its state and wait for a snapshot that nobody can send, so every table of
   the shard stops answering.
2. With the argument `log`. On disk: after a damaged log entry "a group of one refuses to start, unless its store
   already has the entry". After a clean stop the store has every entry, and the node still refuses.

Trigger: one flipped bit, in a table's file or in the log, while the node is stopped.
Right: the other table is read and written as before. The control flips no bit.

Status: fixed
"""

import glob
import os
import signal
import sys
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


NODE = "production-1"


def flip(path, find):
    with open(path, "r+b") as file:
        content = file.read()
        at = find(content)
        file.seek(at)
        file.write(bytes([content[at] ^ (0 if CONTROL else 1)]))


def main():
    cluster = Cluster(shards=1, replicas=1, memory="512MB")
    connection = cluster.connect()
    rows(connection, "CREATE TABLE old (id int PRIMARY KEY, note text)", "CREATE TABLE other (id int PRIMARY KEY)")
    for start in range(0, 10_000, 1000):
        rows(
            connection,
            "INSERT INTO old VALUES "
            + ",".join(f"({i}, '{os.urandom(50).hex()}')" for i in range(start, start + 1000)),
        )
    rows(connection, "INSERT INTO other VALUES (1)")
    cluster.kill(NODE, signal.SIGTERM)
    shard = f"{cluster.data(NODE)}/shard-0"

    if "log" in sys.argv:
        flip(sorted(glob.glob(f"{shard}/raft/log/*.segment"))[-1], lambda content: len(content.rstrip(b"\0")) // 2)
        if cluster.cli("start-node", NODE)[0]:
            with open(f"{cluster.dir}/logs/{NODE}.log") as log:
                raise Bug("it refuses to start: " + [line for line in log if "damaged" in line][-1].strip())
    else:
        cluster.start(NODE)  # The first start after a flush compacts the table.
        time.sleep(5)
        cluster.kill(NODE, signal.SIGTERM)
        tables = [
            path
            for path in glob.glob(f"{shard}/store-*/*.sst")
            if b"partitionedfilter" in open(path, "rb").read()[-4096:]
        ]
        flip(max(tables, key=os.path.getsize), lambda content: len(content) // 2)
        cluster.start(NODE)
        rows(connection, "INSERT INTO other VALUES (2)", "DELETE FROM other WHERE id = 2")
        try:
            rows(connection, "SELECT sum(length(note)) FROM old")
        except psycopg2.Error as error:
            print("the damaged table gives", error.pgcode)
    try:
        expect(
            rows(connection, "INSERT INTO other VALUES (3)", "SELECT count(*) FROM other"), [(2,)], "the other table"
        )
    except psycopg2.Error as error:
        problem = next(n.get("problem") for n in cluster.nodes() if n["id"] == NODE)
        raise Bug(f"a write to the other table gives {error.pgcode}, and status says {problem!r}")


run(main)
