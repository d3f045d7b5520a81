"""When all replicas of production start on empty disks, they found its shards anew, and answer as an empty database.

Trigger: the three nodes start together without their folders, as when the disks are not mounted. The catalog and the gateway run on.
Right: the shards wait or refuse. They do not say that no table exists, and `status` does not call all well. The control keeps one folder.

Status: fixed
"""
import os
import signal
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run

NODES = [f"production-{n}" for n in (1, 2, 3)]


def main():
    cluster = Cluster(replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    for node in ("branch-1", "branch-2", "branch-3", "branch-gateway-1"):
        cluster.kill(node)
    for node in NODES:
        cluster.kill(node, signal.SIGTERM)
    for node in NODES[:2] if CONTROL else NODES:
        os.rename(cluster.data(node), f"{cluster.dir}/disk-of-{node}")
    for node in NODES:
        cluster.cli("start-node", node)
    time.sleep(20)
    answers = []
    for query in "SELECT count(*) FROM t", "SELECT tablename FROM pg_tables WHERE tablename = 't'":
        try:
            answers.append(cluster.sql("production", query))
        except psycopg2.Error as error:
            answers.append(error.pgcode or str(error))
    problems = {
        node["id"]: node["problem"] for node in cluster.nodes() if "problem" in node and node["cluster"] != "branch"
    }
    print(answers, problems)
    if answers[0] in ("42P01", [(0,)]) or answers[1] == []:
        raise Bug(f"the count and pg_tables give {answers}; the problems in status are {problems}")


run(main)
