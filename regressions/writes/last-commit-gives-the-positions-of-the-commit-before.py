"""A later commit gets a higher position, and anabranch_last_commit() gives those of the connection's last commit.

A transaction with a row and DDL commits, and its shard is then away for over 20 s, before the gateway has asked for
the position. COMMIT succeeds, and anabranch_last_commit() gives the position of the commit before it. The gateway is
paused for a moment only to hit that window. In the control the shard is away for 3 s.

Status: fixed
"""
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run

LAST = "SELECT * FROM anabranch_last_commit()"


def main():
    cluster = Cluster(shards=1, gateways=2)
    writer, watcher, pool = cluster.connect(), cluster.connect(gateway=2), ThreadPoolExecutor(1)
    rows(writer, "CREATE TABLE history (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)")
    for n in range(1, 300):
        before = rows(writer, f"INSERT INTO history VALUES ({-n})", LAST)
        rows(writer, "BEGIN", f"INSERT INTO history VALUES ({n})", f"COMMENT ON TABLE other IS '{n}'")
        commit = pool.submit(lambda: time.sleep(random.random() * 0.05) or rows(writer, "COMMIT"))
        time.sleep(random.random() * 0.05)
        cluster.send("production-gateway-1", signal.SIGSTOP)
        time.sleep(0.3)
        swapped = rows(watcher, "SELECT obj_description('other'::regclass, 'pg_class')") == [(str(n),)]
        hit = swapped and not commit.done()
        if hit:
            cluster.send("production-1", signal.SIGSTOP)
        cluster.send("production-gateway-1", signal.SIGCONT)
        if hit:
            hit = not wait([commit], 3).done
            wait([commit], 0 if CONTROL else 40)
            cluster.send("production-1", signal.SIGCONT)
        try:
            commit.result()
        except psycopg2.errors.StatementCompletionUnknown:
            return
        if hit:
            assert rows(watcher, f"SELECT 1 FROM history WHERE id = {n}")
            if rows(writer, LAST) == before:
                newest = rows(watcher, "SELECT * FROM anabranch_positions()")
                raise Bug(f"two acknowledged commits both report {before}; the shard is at {newest}")
            return
    raise TimeoutError("the window was never hit")


run(main)
