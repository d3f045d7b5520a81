"""A gateway that reaches the shards, but that nobody can call, fails the other gateways' queries over several shards.

Promise: cutting off a node may cost time, and production goes on (docs/guarantees.md, promise 7).
Trigger: the second gateway gets another `port` in the cluster's file and is restarted, before the other nodes are.
Clients write through both gateways.
Right: a query through the first gateway answers. The control restarts the second gateway on its old port.

Status: fixed
"""

import signal
import subprocess
import time

import psycopg2
from lib import CONTROL, PORT, Bug, Cluster, rows, run

SECOND = "production-gateway-2"


def main():
    cluster = Cluster(shards=24, gateways=2, memory="2GB")
    reader = cluster.connect()
    rows(reader, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 2000), 0")
    cluster.kill(SECOND, signal.SIGTERM)
    if not CONTROL:
        with open(f"{cluster.dir}/cluster.toml", "r+") as file:
            text = file.read().replace(f"\nport = {PORT + 26}\n", f"\nport = {PORT + 60}\n")
            file.seek(0)
            file.write(text)
    cluster.start(SECOND)
    cluster.all_up()
    with open(f"{cluster.dir}/write.sql", "w") as file:
        file.write("\\set k random(1, 2000)\nUPDATE t SET n = n + 1 WHERE id = :k\n")
    command = ["pgbench", "-n", "-M", "prepared", "-T", "120", "-f", f"{cluster.dir}/write.sql", "-c"]
    writers = [
        subprocess.Popen([*command, clients, cluster.url(gateway=gateway)], stdout=subprocess.DEVNULL)
        for gateway, clients in ((1, "32"), (2, "64"))
    ]
    try:
        end, slowest = time.time() + 45, 0
        while (began := time.time()) < end:
            try:
                [(writes,)] = rows(reader, "SELECT sum(n) FROM t")
            except psycopg2.errors.CannotConnectNow as error:
                assert all(writer.poll() is None for writer in writers)
                down = [node["id"] for node in cluster.nodes() if not node["up"]]
                raise Bug(f"{error.pgcode} {error.diag.message_primary}; the nodes that status shows down: {down}")
            slowest = max(slowest, time.time() - began)
            time.sleep(0.5)
        print(f"beside {writes} writes, the slowest query took {slowest:.1f} s")
    finally:
        for writer in writers:
            writer.kill()


run(main)
