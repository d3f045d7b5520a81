"""Serial values still repeat when all three replicas of shard 0 are put back from copies, although no shard stays down.

Promise (clients.md, Serial and identity columns): a shard that loses writes gives out no value that the others' rows hold.
Trigger: production's nodes are stopped, shard 0's folders are put back, and all start together while the application retries its inserts.
Cause: Counters.compareAll waits only 200 ms without an override, and after a cold start the other shard may be elected later than that.
The control stops and starts the nodes without putting anything back.

Status: fixed
"""

import shutil
import signal
import threading
import time

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run, until

NODES = [f"production-{i}" for i in (1, 2, 3)]


def stop(cluster):
    for node in NODES:
        cluster.send(node, signal.SIGKILL)
    until(lambda: not any(cluster.pids(node) for node in NODES), 60, "the nodes did not exit")


def retry(url, tenant, done):
    while not done.is_set():
        try:
            connection = psycopg2.connect(url, connect_timeout=30)
            connection.autocommit = True
            while not done.is_set():
                rows(connection, f"INSERT INTO t (tenant) SELECT {tenant} FROM generate_series(1, 40)")
                time.sleep(0.02)
        except psycopg2.Error:
            time.sleep(0.02)


def main():
    cluster = Cluster(replicas=3, memory="512MB")
    url = cluster.url()
    cluster.sql("production", "CREATE TABLE t (tenant int, id serial, PRIMARY KEY (tenant, id))")
    stop(cluster)
    for node in NODES:
        shutil.copytree(f"{cluster.data(node)}/shard-0", f"{cluster.dir}/copy-{node}")
    cluster.must("up")
    # One commit for each row, since a shard that lacks its part of a shared commit answers nothing.
    cluster.sql("production", *(f"INSERT INTO t (tenant) VALUES ({i})" for i in range(1, 3001)))
    time.sleep(2)
    for attempt in range(1, 4):
        stop(cluster)
        for node in () if CONTROL else NODES:
            shutil.rmtree(f"{cluster.data(node)}/shard-0")
            shutil.copytree(f"{cluster.dir}/copy-{node}", f"{cluster.data(node)}/shard-0")
        done = threading.Event()
        clients = [threading.Thread(target=retry, args=(url, -10 * attempt - i, done), daemon=True) for i in range(6)]
        for client in clients:
            client.start()
        cluster.must("up")
        time.sleep(1)
        done.set()
        for client in clients:
            client.join()
        twice = cluster.sql("production", "SELECT count(*) - count(DISTINCT id) FROM t")[0][0]
        expect(twice, 0, f"ids that two rows hold after restart {attempt}")


run(main)
