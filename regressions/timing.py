"""Clients that time production's writes, for the scripts in waits/. Their figures mean something only on a quiet machine."""

import glob
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Bug, rows


def pin(cores):
    """Keeps this script, and the nodes that it starts, to the last of its cores."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-cores:])


class Probes:
    """While it is open, each client updates a row of its own, with a pause after each write. An error ends the script."""

    def __init__(self, cluster, clients=1, pause=0.005, database="production", table="probe"):
        self.cluster, self.pause, self.table, self.writes = cluster, pause, table, []
        cluster.sql(
            database,
            f"CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY, n int)",
            f"INSERT INTO {table} SELECT generate_series(1, {clients}), 0 ON CONFLICT DO NOTHING",
        )
        self.connections = [cluster.connect(database) for _ in range(clients)]
        self.begun = [0] * clients
        self.stop, self.pool = threading.Event(), ThreadPoolExecutor(clients)

    def __enter__(self):
        self.clients = [self.pool.submit(self.write, *client) for client in enumerate(self.connections, 1)]
        while len(self.writes) < 500 and not any(client.done() for client in self.clients):
            time.sleep(0.1)
        return self

    def __exit__(self, *_):
        self.stop.set()
        for client in self.clients:
            client.result()

    def write(self, row, connection):
        while not self.stop.is_set():
            start = self.begun[row - 1] = time.time()
            rows(connection, f"UPDATE {self.table} SET n = n + 1 WHERE id = {row}")
            self.writes.append((start, time.time()))
            time.sleep(self.pause)

    def slowest_beside(self, what, work):
        """Runs `work`, and gives the ms of the slowest write that it overlapped."""
        began = time.time()
        work()
        ended = time.time()
        while any(at < ended and not client.done() for at, client in zip(self.begun, self.clients)):
            time.sleep(0.01)
        start, end = max(((s, e) for s, e in self.writes if e > began and s < ended), key=lambda w: w[1] - w[0])
        millis = round(1000 * (end - start))
        print(f"{what}: the slowest write took {millis} ms, {start - began:.1f} s into {ended - began:.1f}", flush=True)
        return millis

    def require(self, limit, *slowest):
        if max(slowest) > limit:
            for log in sorted(glob.glob(f"{self.cluster.dir}/logs/*.log")):
                with open(log) as lines:
                    print(*[line for line in lines if "A write on shard" in line][-3:], sep="", end="")
            raise Bug(f"a write took {max(slowest)} ms, and {limit} are promised")
