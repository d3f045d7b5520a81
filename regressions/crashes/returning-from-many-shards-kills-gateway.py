"""One write with RETURNING, well within the limits, runs the gateway out of memory and ends it with all its sessions.

Promise: a write may return 96 MB from each shard. Too much work gives an error of class 53 or 54, and no node dies.
Trigger: DELETE ... RETURNING * of 400 MB, which is 50 MB on each of 8 shards, through a gateway of 512 MB.
Right: the rows, or an error of class 53 or 54. The gateway and its other sessions live.
Control: SELECT * of the same rows, and the DELETE without RETURNING.

Status: fixed
"""

import glob
import os
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=8, memory="1536MB")
    client, bystander = cluster.connect(), cluster.connect()
    rows(client, "CREATE TABLE documents (id int PRIMARY KEY, body text)")
    for first in range(0, 40000, 1000):
        rows(
            client, f"INSERT INTO documents SELECT g, repeat('x', 10000) FROM generate_series({first}, {first + 999}) g"
        )
    gateway = cluster.pids("production-gateway-1")
    outcome = "the rows"
    try:
        if CONTROL:
            expect(len(rows(client, "SELECT * FROM documents")), 40000, "rows read")
            rows(client, "DELETE FROM documents")
        else:
            expect(len(rows(client, "DELETE FROM documents RETURNING *")), 40000, "rows returned")
    except psycopg2.Error as error:
        outcome = f"{error.pgcode} {str(error).splitlines()[0]}"
        if (error.pgcode or "")[:2] not in ("53", "54"):
            time.sleep(3)
            died = cluster.pids("production-gateway-1") != gateway
            logs = "".join(
                open(path, errors="replace").read()
                for path in glob.glob(f"{cluster.dir}/**/production-gateway-1*", recursive=True)
                if os.path.isfile(path) and path.endswith((".log", ".out"))
            )
            raise Bug(f"the client got {outcome!r}; the gateway died: {died}; out of memory: {'OutOfMemory' in logs}")
    expect(rows(bystander, "SELECT 1"), [(1,)], f"another session, after {outcome}")


run(main)
