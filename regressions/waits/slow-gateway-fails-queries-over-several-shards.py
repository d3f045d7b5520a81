"""A query over several shards answers, however slowly, while another gateway is slow.

Trigger: two gateways write and read, and one runs for only 20 ms in every 150, as on an overloaded machine.
Right: every query answers. With `control` both run freely.

Status: open, unchecked
"""

import itertools
import os
import signal
import threading
import time

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=3, gateways=2, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int)")
    cluster.sql("production", "INSERT INTO t SELECT g, 0 FROM generate_series(0, 99) g")
    end, failures, took = time.time() + 45, [], []

    def write(db, id):
        while time.time() < end:
            rows(db, f"UPDATE t SET n = n + 1 WHERE id = {id}")
            time.sleep(0.02)

    def read(db, _):
        while (start := time.time()) < end:
            try:
                rows(db, "SELECT sum(n) FROM t")
                took.append(time.time() - start)
            except psycopg2.Error as error:
                failures.append(f"{error.pgcode} {error}")
            time.sleep(0.05)

    work = enumerate(itertools.product([write] * 6 + [read] * 3, [1, 2]))
    threads = [threading.Thread(target=task, args=(cluster.connect(gateway=g), id)) for id, (task, g) in work]
    for thread in threads:
        thread.start()
    (slow,) = cluster.pids("production-gateway-2")
    while time.time() < end and not CONTROL:
        os.kill(slow, signal.SIGSTOP)
        time.sleep(0.13)
        os.kill(slow, signal.SIGCONT)
        time.sleep(0.02)
    for thread in threads:
        thread.join()
    print(len(took), "answers, the slowest after", round(max(took, default=0), 2), "s;", len(failures), "failures")
    expect(failures[:1], [], "failed queries")


run(main)
