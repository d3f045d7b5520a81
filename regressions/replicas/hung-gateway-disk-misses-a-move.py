"""A gateway whose disk hangs never learns of a move, and loses the shard.

Promise: operating.md, Add or drain machines: "Writes, merges and branches go on meanwhile", and every node "learns of
changes from the catalog or from other nodes". A gateway holds no data.
Trigger: the gateway's syncs hang, which costs its clients nothing. Production's node is then drained.
Right: the gateway answers afterwards. In the control the disk works.

Status: fixed, checked
"""
import re
import subprocess
import time

import psycopg2
from disks import HUNG_SYNCS, Disks
from lib import CONTROL, HOME, PORT, Cluster, expect, rows, run, shard_node


def main():
    disks = Disks(HUNG_SYNCS)
    cluster = Cluster(memory="512MB")
    client = cluster.connect()
    rows(client, "CREATE TABLE t (id int PRIMARY KEY)")
    if not CONTROL:
        disks.spoil("production-gateway-1")
    rows(client, "INSERT INTO t VALUES (1)")
    path = f"{cluster.dir}/cluster.toml"
    with open(path) as file:
        text = re.sub(r"\[\[node]]\nid = 'production-1'\n[^\[]*", "", file.read())
    with open(path, "w") as file:
        file.write(text + shard_node("production-2", PORT + 60))
    subprocess.run([f"{HOME}/anabranch", "config", "credentials", path], check=True, capture_output=True)
    cluster.start("production-2")
    time.sleep(2)
    cluster.must("config", "apply", path, timeout=120)
    try:
        answer = rows(client, "SELECT * FROM t")
    except psycopg2.Error as error:
        answer = f"{error.pgcode} {error}"
    expect(answer, [(1,)], "the gateway's answer after the move")


run(main)
