"""A shard whose replicas all started empty refuses its own latest folder, and calls it a stranger's.

Promise: if all replicas of a shard are empty, "as when no disk is mounted, it waits. Give one of its nodes the shard's
latest folder" (operating.md, "No replica has the data"; `status` says the same).
Trigger: production's three nodes start without their disks, and wait. One is stopped, gets its folder back and starts.
Right: the shard serves its rows. The control gives that folder back before the three start.

Status: fixed
"""
import os
import shutil
import signal
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, expect, run, until

NODES = [f"production-{i}" for i in (1, 2, 3)]


def count(cluster, seconds):
    end = time.time() + seconds
    while True:
        try:
            return cluster.sql("production", "SET statement_timeout = '5s'", "SELECT count(*) FROM t")
        except psycopg2.Error as error:
            if time.time() > end:
                return error.pgcode or str(error).splitlines()[0]
            time.sleep(1)


def problems(cluster):
    return {node["id"]: node.get("problem", "") for node in cluster.nodes() if node["id"] in NODES}


def give_back(cluster, node):
    cluster.kill(node, signal.SIGTERM)
    shutil.rmtree(cluster.data(node), ignore_errors=True)
    os.rename(cluster.data(node) + ".disk", cluster.data(node))


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    time.sleep(3)
    for node in NODES:
        cluster.send(node, signal.SIGTERM)
    for node in NODES:
        until(lambda: not cluster.pids(node), 90, "a node did not stop")
        os.rename(cluster.data(node), cluster.data(node) + ".disk")
    if CONTROL:
        give_back(cluster, NODES[0])
    for node in NODES:
        cluster.start(node)
    if not CONTROL:
        until(lambda: all("none of its replicas" in p for p in problems(cluster).values()), 90, "it did not wait")
        give_back(cluster, NODES[0])
        cluster.start(NODES[0])

    got = count(cluster, 60)
    if got != [(100,)]:
        said = problems(cluster)
        for node in NODES[1:]:
            give_back(cluster, node)
            cluster.start(node)
            print(f"once {node} has its folder too: {count(cluster, 30)} {problems(cluster)}", flush=True)
        raise Bug(f"after 60 s a query gives {got}, and status says {said}")
    expect(got, [(100,)], "the rows")


run(main)
