"""`upgrade finish` is refused unless every node answers and runs the new release, and `upgrade status` lists each node.

A gateway is added to the cluster file and started, on a machine that has the earlier release, after the catalog's
last restart. The control restarts the catalog once more.

Status: fixed
"""
import subprocess
import time

import psycopg2
from lib import CONTROL, HOME, LAST, PORT, Bug, Cluster, expect, released, rows, run

OLD = released(LAST)
GATEWAY = f"""
[[node]]
id = 'production-gateway-2'
cluster = 'production'
role = 'gateway'
host = '127.0.0.1'
port = {PORT + 60}
client_port = {PORT + 1}
memory = '512MB'
"""


def main():
    cluster = Cluster(home=OLD)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.home = HOME
    for node in [n["id"] for n in cluster.nodes()]:
        cluster.must("restart", node)
    with open(f"{cluster.dir}/cluster.toml", "a") as file:
        file.write(GATEWAY)
    subprocess.run([f"{HOME}/anabranch", "config", "credentials", file.name], check=True, capture_output=True)
    cluster.home = OLD
    cluster.start("production-gateway-2")
    cluster.home = HOME
    if CONTROL:
        cluster.must("restart", "catalog-1")
    cluster.all_up()
    client = cluster.connect(gateway=2)
    rows(client, "SET statement_timeout = 10000", "INSERT INTO t VALUES (1)")
    print(cluster.cli("upgrade", "status"))
    code, answer = cluster.cli("upgrade", "finish")
    time.sleep(3)
    try:
        after = rows(client, "SELECT * FROM t")
    except psycopg2.Error as error:
        after = f"{error.pgcode} {error}"
    if code == 0:
        raise Bug(
            f"upgrade finish gave {answer['state']} while a gateway ran the last release, whose client then got: {after}"
        )
    expect(after, [(1,)], "the gateway's answer after the refusal")


run(main)
