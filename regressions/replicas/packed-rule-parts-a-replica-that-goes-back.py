"""A branch replica packs a rule on this build, and goes back to 0.4.0 before `upgrade finish`.

RELEASED_040 names a built checkout of 0.4.0. Right: the replicas build the same trees, and have the confirmed rows.
In the control the replica stays on this build.

Status: fixed
"""
import json
import os
import signal
import time

import psycopg2
from lib import CONTROL, HOME, Bug, Cluster, run, until

OLD = os.environ["RELEASED_040"]
KEYS = [f"text_{n}" for n in range(1000)]
MENTIONS = int(os.environ.get("MENTIONS", 200))
NODES = ["branch-1", "branch-2", "branch-3"]


def main():
    cluster = Cluster(shards=1, replicas=3, home=OLD)

    def restart(node, home):
        cluster.kill(node, signal.SIGTERM)
        cluster.home = home
        cluster.start(node)
        cluster.home = OLD
        cluster.all_up()

    def ask(statement):
        try:
            return cluster.sql("b", "SET statement_timeout = '30s'", statement)
        except psycopg2.Error as error:
            return f"{error.pgcode} {error}"

    cluster.sql("production", "CREATE TABLE shops (id int PRIMARY KEY)", "INSERT INTO shops VALUES (1)")
    cluster.branch("b")
    odd = "branch-1"
    restart(odd, HOME)
    default = json.dumps({key: "x" * 100 for key in KEYS})
    has_all = " AND ".join(f"texts ? '{key}'" for key in KEYS[:MENTIONS])
    cluster.sql("b", f"ALTER TABLE shops ADD texts jsonb DEFAULT '{default}' CHECK ({has_all})")
    print("altered;", odd, "is odd;", [bool(cluster.pids(node)) for node in NODES], flush=True)
    time.sleep(5)
    restart(odd, HOME if CONTROL else OLD)
    until(lambda: cluster.leader("branch") == odd, 90, "the preferred leader")
    told = []
    for statement in (
        "ALTER TABLE shops ADD name text",
        "CREATE TABLE a (id int PRIMARY KEY, v text)",
        "CREATE TABLE c (id int PRIMARY KEY, v text)",
        "INSERT INTO a VALUES (1, 'a')",
        "INSERT INTO c VALUES (2, 'c')",
    ):
        told.append(ask(statement))
        print(time.strftime("%T"), statement, told[-1], flush=True)
    for _ in range(2):
        time.sleep(5)
        leader = cluster.leader("branch")
        got = ask("SELECT * FROM a"), ask("SELECT * FROM c"), ask("SELECT id FROM shops")
        print(leader, got, [bool(cluster.pids(node)) for node in NODES], flush=True)
        if got != ([(1, "a")], [(2, "c")], [(1,)]):
            raise Bug(f"under {leader} the branch gives {got}")
        cluster.kill(odd)
    for node in NODES:
        with open(f"{cluster.dir}/logs/{node}.log") as log:
            if "built different trees" in log.read():
                raise Bug(f"{node} logs that the replicas built different trees")


run(main)
