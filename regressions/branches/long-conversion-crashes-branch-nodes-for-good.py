"""Promise: a branch's edit never stalls the feed, and a statement past a limit gets an error and changes nothing.

Trigger, with no fault: a branch fills a new column from a lookup table that is written as a CASE of 2,100 arms, which
is accepted. Another branch then merges an ordinary widening of the column that the CASE reads.
With ORDER=edit-last the widening merges first, and the one ALTER TABLE on the older branch is enough.
Right: every node stays up and an unrelated branch answers. The DDL may be refused, or the branch may hold as
`needs_rebase`. With `control` the CASE has 1,500 arms.

Status: fixed
"""

import os
import time
from threading import Thread

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, replicas=int(os.environ.get("REPLICAS", "1")), memory="512MB")
    nodes = [node["id"] for node in cluster.nodes() if node["cluster"] == "branch" and node["role"] == "shard"]
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, code int)", "INSERT INTO t VALUES (1, 1)")
    cluster.branch("unrelated", "INSERT INTO t VALUES (7, 7)")
    cluster.branch("lookup")
    cluster.branch("wider", "ALTER TABLE t ALTER code TYPE bigint")
    arms = " ".join(f"WHEN code = {n} THEN {7 * n}" for n in range(1500 if CONTROL else 2100))

    def edit():
        try:
            cluster.sql("lookup", f"ALTER TABLE t ADD region int USING CASE {arms} END")
        except psycopg2.Error as error:
            print("the edit failed:", error.pgcode)

    if os.environ.get("ORDER") == "edit-last":
        cluster.merge("wider")
        Thread(target=edit, daemon=True).start()
    else:
        edit()
        cluster.merge("wider", "--no-wait")
    time.sleep(15)
    dead = [node for node in nodes if not cluster.pids(node)]
    if dead:
        for node in dead:
            cluster.cli("start-node", node)
        time.sleep(15)
        raise Bug(
            f"{dead} exited, and after a restart {[node for node in nodes if not cluster.pids(node)]} exited again"
        )
    expect(cluster.sql("unrelated", "SELECT id FROM t ORDER BY id"), [(1,), (7,)], "the unrelated branch")


run(main)
