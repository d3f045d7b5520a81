"""While shards 0 to 2 are down, a removed user's session goes on writing to production's other shards.

Promise: a removal reaches the shards that are up before the command returns, and gateways end that user's sessions with 57P01 at
a check every 3 seconds. The limit is for shards that are down.
Trigger: of four shards, 0, 1 and 2 are down when the user is removed.
Right: the session is ended, and writes nothing to shard 3. The control leaves shard 2 up.

Status: fixed
"""

import sys
import tempfile
import time

import psycopg2

from lib import CONTROL, Cluster, HOME, PORT, expect, rows, run


def main():
    cluster = Cluster.__new__(Cluster)
    cluster.home, cluster.port, cluster.urls, cluster.dir = HOME, PORT, {}, tempfile.mkdtemp(prefix="anabranch-repro-")
    sys.modules["lib"]._open.append(cluster)
    cluster.must("up", "--shards", "4", "--replicas", "1", "--nodes", "4", "--port", str(PORT), "--memory", "512MB")
    token = cluster.must("user", "add", "guest", "--role", "application")["token"]
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v int)")
    guest = psycopg2.connect(cluster.must("url", "production", env={"ANABRANCH_TOKEN": token})["url"])
    guest.autocommit = True
    for key in range(100):
        rows(guest, f"INSERT INTO t VALUES ({key}, 0)")
        if rows(guest, "SELECT * FROM anabranch_last_commit()")[0][0] == 3:
            break
    for node in [cluster.leader(shard=shard) for shard in range(2 if CONTROL else 3)]:
        cluster.kill(node)
    cluster.must("user", "remove", "guest")
    time.sleep(30)
    try:
        written = rows(guest, f"UPDATE t SET v = 1 WHERE id = {key} RETURNING *")
    except psycopg2.Error as error:
        print(error.pgcode, error)
        written = []
    expect(written, [], "rows that the user changed 30 s after the removal")


run(main)
