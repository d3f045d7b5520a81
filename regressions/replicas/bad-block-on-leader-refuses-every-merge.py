"""Promise: one bad block on the leader refuses a merge, again and again, beside two sound replicas.

A replica that meets a bad block is meant to discard its data and fetch a snapshot. The builder meets it and only
fails its build. The leader then refuses the merge, stays the leader, keeps the block, and `status` names no damage.

Trigger: while production-1 is stopped, one bit flips in a table's file. It leads again, and a merge rewrites the table.
Right: the merge completes, at the latest when it is tried again. The control flips no bit.

Status: fixed
"""

import glob
import os
import signal
import time

from lib import Bug, CONTROL, Cluster, expect, rows, run, until


NODE = "production-1"


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    connection = cluster.connect()
    rows(connection, "CREATE TABLE t (id int PRIMARY KEY, note text)")
    for start in range(0, 10_000, 1000):
        rows(
            connection,
            "INSERT INTO t VALUES " + ",".join(f"({i}, '{os.urandom(50).hex()}')" for i in range(start, start + 1000)),
        )
    cluster.branch("b", "ALTER TABLE t ALTER COLUMN note TYPE text USING upper(note)")
    cluster.kill(NODE, signal.SIGTERM)
    cluster.start(NODE)  # The first start after a flush compacts the table.
    time.sleep(5)
    cluster.kill(NODE, signal.SIGTERM)

    # The largest file that has a filter holds the table.
    tables = [
        path
        for path in glob.glob(f"{cluster.data(NODE)}/shard-0/store-*/*.sst")
        if b"partitionedfilter" in open(path, "rb").read()[-4096:]
    ]
    with open(max(tables, key=os.path.getsize), "r+b") as file:
        content = file.read()
        file.seek(len(content) // 2)
        file.write(bytes([content[len(content) // 2] ^ (0 if CONTROL else 1)]))
    cluster.start(NODE)
    until(lambda: cluster.leader() == NODE, 90, "the preferred replica does not lead again")

    for _ in range(4):
        cluster.must("merge", "request", "b")
        cluster.must("merge", "approve", "b")
        code, answer = cluster.cli("merge", "apply", "b")
        if code == 0:
            return expect(
                rows(connection, "SELECT count(*) FROM t WHERE note = upper(note)"), [(10_000,)], "merged rows"
            )
        time.sleep(10)
    node = next(n for n in cluster.nodes() if n["id"] == NODE)
    raise Bug(
        f"4 of 4 merges ended as {answer.get('state')}: {answer.get('problem')}; status has {NODE} up: {node['up']}, {node['shards']}"
    )


run(main)
