"""Clients that time production's writes, for the scripts in waits/. Their figures mean something only on a quiet machine."""

import fileinput
import glob
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Bug, _open, expect, rows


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
        _require(self.cluster, limit, max(slowest))


class Charges:
    """A table under an open load: updates of random rows fall due at a set rate, however slow the answers are."""

    def __init__(self, cluster, count, hashes_in_a_row=2):
        self.cluster, self.count, self.spans = cluster, count, {}
        cluster.sql(
            "production",
            "CREATE TABLE charges (id bigint PRIMARY KEY, invoice bigint, cents int, memo text)",
            "CREATE INDEX by_invoice ON charges (id, invoice)",
        )
        memo = " || ".join(f"md5('{n}-' || i)" for n in range(hashes_in_a_row))
        insert = f"INSERT INTO charges SELECT i, i % 1000, 0, {memo} FROM generate_series({{0}} + 1, {{0}} + 10000) i"
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda first: cluster.sql("production", insert.format(first)), range(0, count, 10000)))

    def start(self, rate):
        script = f"{self.cluster.dir}/update.sql"
        with open(script, "w") as file:
            file.write(f"\\set id random(1, {self.count})\nUPDATE charges SET cents = cents + 1 WHERE id = :id\n")
        words = f"pgbench -n -M prepared -c 64 -T 3600 -R {rate} -l --log-prefix {self.cluster.dir}/latency -f {script}"
        self.load = subprocess.Popen([*words.split(), self.cluster.url()], stdout=subprocess.DEVNULL)
        _open.append(self)

    def during(self, what, work):
        began = time.time()
        work()
        self.spans[what] = began, time.time()

    def cycle(self):
        """Branches, rewrites and indexes the table, and merges. A stretch without any work comes before and after."""
        change = (
            "ALTER TABLE charges ALTER cents TYPE bigint, ADD tax bigint GENERATED ALWAYS AS (cents / 5) STORED",
            "CREATE INDEX ON charges (id, tax, invoice)",
        )
        self.during("before", lambda: time.sleep(25))
        self.during("branch", lambda: time.sleep(15) if CONTROL else self.cluster.branch("b", *change))
        self.during("merge", lambda: time.sleep(25) if CONTROL else self.cluster.merge("b"))
        self.during("after", lambda: time.sleep(10))

    def require(self, limit):
        """Ends the load, and judges each write by the time from when it was due."""
        self.load.send_signal(signal.SIGALRM)
        expect(self.load.wait(), 0, "pgbench's exit code")
        with fileinput.input(glob.glob(f"{self.cluster.dir}/latency.*")) as log:
            writes = [(int(f[4]) + (int(f[5]) - int(f[2])) / 1e6, int(f[2]) // 1000) for f in map(str.split, log)]
        expect(self.cluster.sql("production", "SELECT sum(cents) FROM charges"), [(len(writes),)], "the sum")
        slowest = 0
        for what, (began, ended) in self.spans.items():
            took = sorted(millis for due, millis in writes if began <= due < ended)
            if not took:
                raise Bug(f"{what}: the load was so far behind that no write of that time was sent")
            slowest = max(slowest, took[-1])
            print(
                f"{what}: {ended - began:.0f} s, p50 {took[len(took) // 2]}, p99 {took[len(took) * 99 // 100]},"
                f" slowest {took[-1]} ms, {sum(millis > limit for millis in took)} of {len(took)} over {limit}"
            )
        _require(self.cluster, limit, slowest)

    def close(self):
        self.load.kill()


def _require(cluster, limit, slowest):
    if slowest > limit:
        for log in sorted(glob.glob(f"{cluster.dir}/logs/*.log")):
            with open(log) as lines:
                print(*[line for line in lines if "A write on shard" in line][-3:], sep="", end="")
        raise Bug(f"a write took {slowest} ms, and {limit} are promised")
