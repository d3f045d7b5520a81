"""A new replica votes only once it has caught up, and moves survive crashes while writes go on.

A restored production shard with one replica is moved, and the new node dies while it copies the tables.
The old node has everything, so it must go on. The control loads the same rows by SQL, in place of a restore.

Status: fixed
"""
import subprocess
import time

import psycopg2
from lib import CONTROL, PORT, Bug, Cluster, rows, run

ROWS = 400_000


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, pad text)")
    pad = " || ".join(["gen_random_uuid()::text"] * 6)
    for first in range(0, ROWS, 50_000):
        cluster.sql("production", f"INSERT INTO t SELECT g, {pad} FROM generate_series({first}, {first + 49_999}) g")
    if not CONTROL:
        location = f"{cluster.dir}/backup"
        cluster.must("backup", "start", "--to", location)
        cluster.must("backup", "stop")
        cluster.kill()
        cluster = Cluster(shards=1)
        cluster.must("restore", "--from", location)
    client = cluster.connect()
    rows(client, "SET statement_timeout = 15000", "INSERT INTO t VALUES (-1, '')")
    path = f"{cluster.dir}/cluster.toml"
    text = open(path).read()
    old = text.split("\n\n")[1]
    new = old.replace("production-1", "production-2").replace(str(PORT + 20), str(PORT + 60))
    for name, content in ((path, f"{text}\n{new}\n"), (f"{path}.next", text.replace(old, new))):
        with open(name, "w") as file:
            file.write(content)
    subprocess.run([f"{cluster.home}/anabranch", "config", "credentials", path], check=True, capture_output=True)
    cluster.start("production-2")

    def log(node):
        return open(f"{cluster.dir}/logs/{node}.log").read()

    move = subprocess.Popen([f"{cluster.home}/anabranch", "config", "apply", f"{path}.next", "--dir", cluster.dir])
    try:
        while "follows production-1" not in log("production-2"):
            assert move.poll() is None, "config apply ended early"
            time.sleep(0.01)
        time.sleep(0.4)
        cluster.kill("production-2")
    finally:
        move.kill()
    assert "installed a snapshot" not in log("production-2"), "the copy ended before the kill"
    print([line for line in log("production-1").splitlines() if "voters" in line][-1])
    time.sleep(3)
    try:
        rows(client, "INSERT INTO t VALUES (-2, '')")
    except psycopg2.Error as error:
        print({n["id"]: n["problem"] for n in cluster.nodes() if not n["up"]})
        raise Bug(f"production is down, though only a node without its tables has died: {error.pgcode} {error}")


run(main)
