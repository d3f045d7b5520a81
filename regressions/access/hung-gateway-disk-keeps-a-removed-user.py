"""A gateway whose disk hangs lets a removed user write on for as long as it hangs.

Promise: access-control.md, Secrets: removing a user ends their connections with 57P01, at a check every 3 s.
Trigger: the gateway's syncs hang. Any user is added, and later another one, who has a connection, is removed.
Right: that connection ends. In the control the disk works.

Status: fixed
"""
import os
import time

import psycopg2
from disks import HUNG_SYNCS, Disks
from lib import CONTROL, Cluster, expect, rows, run


def main():
    disks = Disks(HUNG_SYNCS)
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    token = cluster.must("user", "add", "leaver", "--role", "application")["token"]
    with open(f"{cluster.dir}/leaver.token", "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        file.write(token)
    url = cluster.must("url", "production", "--token-file", file.name)["url"]
    leaver = psycopg2.connect(url)
    leaver.autocommit = True
    assert rows(leaver, "SELECT current_user") == [("leaver",)]
    time.sleep(5)
    if not CONTROL:
        disks.spoil("production-gateway-1")
    cluster.must("user", "add", "joiner", "--role", "application")
    time.sleep(8)
    cluster.must("user", "remove", "leaver")
    time.sleep(30)
    try:
        rows(leaver, "INSERT INTO t VALUES (1)")
    except psycopg2.Error as error:
        print(error)
    print([node for node in cluster.nodes() if node["id"] == "production-gateway-1"])
    expect(cluster.sql("production", "SELECT * FROM t"), [], "what the user wrote 30 s after being removed")


run(main)
