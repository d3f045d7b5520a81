"""A branch node that was away during two short-lived first branches tells both its peers to discard their stores.

Each of those branches ran DDL and was dropped before the first copy had reached a follower, and the lead moved
between them. A third branch is then made, paused and written. When the node returns, that branch is lost for good.
The control runs no DDL on the short-lived branches.

Needs root, for strace.

Status: fixed
"""
import glob
import io
import json
import os
import signal
import subprocess
import threading
import time
import urllib.request
from urllib.parse import urlparse

import psycopg2
from lib import CONTROL, Bug, Cluster, expect, rows, run, until


def api(cluster, method, path):
    """The command line would take longer to start than the first copy takes."""
    with open(f"{cluster.dir}/credentials/admin.token") as file:
        headers = {"Authorization": "Bearer " + file.read().strip()}
    request = urllib.request.Request(f"http://127.0.0.1:{cluster.port + 10}/api/v1{path}", None, headers, method=method)
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))


def operate(cluster, method, path):
    operation, end = api(cluster, method, path), time.time() + 120
    while not operation["finished"] and time.time() < end:
        operation = api(cluster, "GET", "/operations/" + operation["id"])
    assert operation["finished"] and "problem" not in operation, operation


def branch_nodes(cluster):
    return [n for n in api(cluster, "GET", "/status")["nodes"] if n["cluster"] == "branch" and n["role"] == "shard"]


def await_two_nodes(cluster):
    until(lambda: sum(n["up"] for n in branch_nodes(cluster)) == 2, 90, "two branch nodes are not up")


def short_lived_branch(cluster):
    operate(cluster, "POST", "/branches/trial")
    cluster.urls["trial"] = urlparse(api(cluster, "GET", "/databases/trial/url")["url"])
    cluster.sql("trial", "SELECT * FROM small" if CONTROL else "CREATE UNIQUE INDEX ON small (v)")
    operate(cluster, "DELETE", "/branches/trial")
    await_two_nodes(cluster)


def move_the_lead(cluster):
    """Restarts the leader cleanly, until the other node leads."""
    old = cluster.leader("branch")
    while cluster.leader("branch") == old:
        cluster.kill(old, signal.SIGTERM)
        cluster.start(old)
        await_two_nodes(cluster)


def slow_disk(cluster, node):
    """Slows the syncs of the store's folder, for the moment between the node's two comparisons. That settles a race."""
    folders = [word for path in glob.glob(f"{cluster.data(node)}/**/store-*", recursive=True) for word in ("-P", path)]
    options = "-f -qq -o /dev/null -e trace=fsync -e inject=fsync:delay_enter=1500000 -p".split()
    return subprocess.Popen(["strace", *folders, *options, str(cluster.pids(node)[0])])


def main():
    cluster = Cluster(shards=1, replicas=3, retention="16MB")
    production = cluster.connect()
    rows(production, "CREATE TABLE small (id int PRIMARY KEY, v int)", "INSERT INTO small VALUES (1, 1)")
    rows(production, "CREATE TABLE big (id int PRIMARY KEY, pad text)")
    for part in range(20):
        lines = "".join(f"{320 * part + i}\t{os.urandom(16384).hex()}\n" for i in range(320))
        production.cursor().copy_expert("COPY big FROM STDIN", io.StringIO(lines), 65536)

    away = cluster.leader("branch")
    cluster.kill(away)
    short_lived_branch(cluster)
    move_the_lead(cluster)
    short_lived_branch(cluster)
    move_the_lead(cluster)

    operate(cluster, "POST", "/branches/kept")
    operate(cluster, "POST", "/branches/kept/pause")
    cluster.sql("kept", "INSERT INTO small VALUES (2, 2)")
    time.sleep(27)  # For 20 s the peers keep the files of the first copy, from which the node could recover all.
    tracer = slow_disk(cluster, cluster.leader("branch"))
    try:
        threading.Thread(target=cluster.start, args=[away]).start()
        end = time.time() + 25
        while time.time() < end and open(f"{cluster.dir}/logs/{away}.log").read().count("built different trees") < 2:
            time.sleep(0.005)
    finally:
        tracer.kill()
        tracer.wait()

    def read():
        try:
            return cluster.sql("kept", "SELECT * FROM small ORDER BY id")
        except psycopg2.Error as error:
            return str(error).strip()

    def recovers():
        try:
            return until(lambda: time.sleep(3) or all(n["up"] for n in branch_nodes(cluster)), 60, "")
        except TimeoutError:
            return False

    if not recovers():
        problems = {n["id"]: n.get("problem") for n in branch_nodes(cluster)}
        raise Bug(f"all nodes run, but the branch gives {read()!r}, and status says {problems}")
    expect(read(), [(1, 1), (2, 2)], "the rows of the branch")


run(main)
