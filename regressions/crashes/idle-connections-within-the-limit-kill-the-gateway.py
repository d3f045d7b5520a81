"""Promise: a gateway takes 4,096 connections, and past that gives 53300. No node dies.

Trigger: 4,000 connections are opened. Each reads one row of 100 KB once, and then stays idle. The gateway has 512MB.
Right: they work or get an error of class 53, and the gateway stays up. In the control each reads only the id.

Status: fixed, checked
"""

import resource
import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = Cluster(shards=1)
    cluster.sql(
        "production", "CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t VALUES (1, repeat('x', 100000))"
    )
    idle = []

    def open_some():
        try:
            for _ in range(1000):
                connection = cluster.connect()
                rows(connection, f"SELECT {'id' if CONTROL else '*'} FROM t WHERE id = 1")
                idle.append(connection)
        except psycopg2.Error:
            pass

    openers = [threading.Thread(target=open_some) for _ in range(4)]
    [opener.start() for opener in openers]
    [opener.join() for opener in openers]
    time.sleep(2)
    print(f"{len(idle)} connections", flush=True)
    if not cluster.pids("production-gateway-1"):
        raise Bug(f"the gateway exited with {len(idle)} idle connections")


run(main)
