"""A leader that stalls for a fifth of every second stays, and so does a slow one that only serves reads.

Promise (CHANGELOG, replication.md): a slow leader hands over within seconds.
Trigger: under 30 writes a second, the leader is stopped for 200 ms in every second. Then, under reads alone, the leader is stopped for 40 ms in every 100.
Right: another replica leads within 20 s, each time. The control stops nothing, and only runs the load.

Status: fixed
"""

import os
import signal
import threading
import time

from lib import CONTROL, Cluster, expect, rows, run


def is_replaced(cluster, statement, pause, period):
    done = threading.Event()

    def load():
        connection = cluster.connect()
        while not done.wait(0.03):
            rows(connection, statement)

    for _ in range(1 if statement.startswith("UPDATE") else 4):
        threading.Thread(target=load, daemon=True).start()
    time.sleep(5)
    leader = cluster.leader()
    [pid] = cluster.pids(leader)
    end = time.time() + 20
    while time.time() < end and not CONTROL:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(pause)
        os.kill(pid, signal.SIGCONT)
        time.sleep(period - pause)
    replaced = CONTROL or cluster.leader() != leader
    done.set()
    return replaced


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)")
    got = {"stalls": is_replaced(cluster, "UPDATE t SET n = n + 1 WHERE id = 1", 0.2, 1)}
    time.sleep(15)  # The lead returns to the preferred replica.
    got["reads"] = is_replaced(cluster, "SELECT n FROM t WHERE id = 1", 0.04, 0.1)
    expect(got, dict.fromkeys(got, True), "whether the leader was replaced")


run(main)
