"""A replica on another cluster's folder is kept out of its group, but still lends its files as the seed of a branch.

Promise: a replica with another group's id takes no part; a branch holds production's rows at its position; one wrong disk of three
costs time, never a right answer.
Trigger: one production follower is started on its namesake's folder from a second cluster, which has had more commits.
`status` says so, and production is right. Then somebody creates the first branch, and production's leader pauses for 4 s as the seed begins.
Right: the branch holds production's rows. The control gives that follower an empty folder.

Status: fixed
"""

import os
import shutil
import signal
import threading
import time

from lib import CONTROL, Cluster, expect, rows, run


NODE = "production-2"
QUERY = "SELECT owner, count(*) FROM invoices GROUP BY owner ORDER BY owner"


def fill(cluster, count, owner):
    connection = cluster.connect()
    rows(connection, "CREATE TABLE invoices (id int PRIMARY KEY, owner text)")
    for n in range(count):
        rows(connection, f"INSERT INTO invoices VALUES ({n}, '{owner}')")
    connection.close()


def main():
    if not CONTROL:
        other = Cluster(shards=1, replicas=3, memory="512MB")
        fill(other, 100, "other cluster")
        other.must("down")
    real = Cluster(shards=1, replicas=3, memory="512MB")
    fill(real, 30, "real")
    real.kill(NODE)
    shutil.rmtree(real.data(NODE))
    if not CONTROL:
        shutil.copytree(other.data(NODE), real.data(NODE))
    real.cli("start-node", NODE)
    print("status:", [(n["id"], n.get("problem")) for n in real.nodes() if not n["up"]])
    expect(real.sql("production", QUERY), [("real", 30)], "production")
    leader = real.leader()
    pid = real.pids(leader)[0]
    logs = [open(f"{real.dir}/logs/branch-{n}.log") for n in (1, 2, 3)]

    def pause_leader_at_the_seed():
        while not any(f"from {NODE} at" in log.read() for log in logs):
            time.sleep(0.001)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(4)
        os.kill(pid, signal.SIGCONT)
        print("paused", leader, "for 4 s", flush=True)

    threading.Thread(target=pause_leader_at_the_seed, daemon=True).start()
    for _ in range(5):  # The lender is one of the two followers, by lot.
        code, answer = real.cli("branch", "create", "b", timeout=40)
        print("branch create:", code, str(answer)[:250], flush=True)
        expect(code, 0, "branch create")
        expect(real.sql("b", QUERY), [("real", 30)], "the branch")
        real.must("branch", "drop", "b")
        time.sleep(2)


run(main)
