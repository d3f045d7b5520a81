"""Plays a drawn sequence of an operator's procedures and of faults on production's machines, under writes.

After each step, every acknowledged row must be served. Nodes that restart get any cluster file that they have had.
SEED and STEPS choose the sequence. The control takes no step.

Status: fixed
"""
import contextlib
import os
import random
import re
import shutil
import signal
import threading
import tomllib
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Bug, Cluster, rows, run, until

SEED, STEPS = int(os.environ.get("SEED", "0")), int(os.environ.get("STEPS", "10"))
NODE = """
[[node]]
id = '{}'
cluster = 'production'
role = 'shard'
host = '127.0.0.1'
port = {}
memory = '512MB'
generation = {}
"""


class Writer(threading.Thread):
    def __init__(self, cluster):
        super().__init__(daemon=True)
        self.cluster, self.acknowledged, self.stopped = cluster, [], threading.Event()

    def run(self):
        row = 0
        while not self.stopped.wait(0.2):
            with contextlib.suppress(psycopg2.Error), contextlib.closing(self.cluster.connect()) as connection:
                while not self.stopped.wait(0.05):
                    row += 2
                    rows(connection, f"INSERT INTO t VALUES ({row - 1}), ({row})")
                    self.acknowledged += [row - 1, row]


class Operator:
    def __init__(self, cluster, dice):
        self.cluster, self.dice, self.file = cluster, dice, Path(cluster.dir, "cluster.toml")
        self.members = [f"production-{n}" for n in (1, 2, 3)]
        self.files = {node: [self.file.read_text()] for node in self.members}
        self.generations = {}
        self.images, self.ports = {}, iter(range(PORT + 44, PORT + 98, 2))

    def add(self):
        node = next(f"production-{n}" for n in range(1, 99) if f"production-{n}" not in self.members)
        self.file.write_text(self.file.read_text() + NODE.format(node, next(self.ports), self.generations.get(node, 1)))
        self.cluster.must("config", "credentials", str(self.file))
        self.members.append(node)
        self.new_machine(node)
        self.cluster.start(node)
        until(lambda: self.apply() == 0, 120, "config apply does not take the added node")

    def drain(self):
        self.forget(self.choose_spare())

    def heal(self):
        node = self.choose_spare()
        self.cluster.kill(node)
        others = lambda: [n for n in self.production() if n["id"] != node]  # noqa: E731
        until(
            lambda: sum(len(n["shards"]) for n in others()) == 6 and all(n["up"] for n in others()), 240, "no healing"
        )
        self.forget(node)

    def replace(self):
        node = self.dice.choice(self.members)
        self.cluster.kill(node)
        self.cluster.must(
            "config", "replace", str(self.file), node, "--host", "127.0.0.1", "--port", str(next(self.ports))
        )
        (entry,) = (n for n in tomllib.loads(self.file.read_text())["node"] if n["id"] == node)
        self.generations[node] = entry["generation"]
        self.new_machine(node)
        self.cluster.start(node)

    def empty(self):
        node = self.dice.choice(self.members)
        self.cluster.kill(node)
        shutil.rmtree(self.cluster.data(node))
        self.restart(node)

    def copy_or_put_back(self):
        node = self.dice.choice(sorted(self.images) or self.members)
        self.cluster.kill(node, self.dice.choice([signal.SIGTERM, signal.SIGKILL]))
        if node in self.images:
            shutil.rmtree(self.cluster.data(node))
            shutil.move(self.images.pop(node), self.cluster.data(node))
        else:
            self.images[node] = shutil.copytree(self.cluster.data(node), f"{self.cluster.dir}/images/{node}")
        self.restart(node)

    def new_authority(self):
        self.cluster.must("down")
        shutil.rmtree(f"{self.cluster.dir}/credentials/nodes")
        for name in ("ca.key", "ca.pem"):
            os.remove(f"{self.cluster.dir}/credentials/{name}")
        self.cluster.must("config", "credentials", str(self.file))
        self.files = {node: [self.file.read_text()] for node in self.members}
        self.cluster.must("up")
        stop_branch_cluster(self.cluster)

    def choose_spare(self):
        if len(self.members) == 3:
            self.add()
            self.settle()
        return self.dice.choice([n["id"] for n in self.production() if n["shards"]])

    def forget(self, node):
        self.file.write_text(re.sub(rf"\[\[node]]\nid = ['\"]{node}['\"]\n(.+\n)*", "", self.file.read_text()))
        assert self.apply() == 0
        self.cluster.kill(node)
        self.members.remove(node)
        self.new_machine(node)
        shutil.rmtree(f"{self.cluster.dir}/credentials/nodes/{node}")

    def new_machine(self, node):
        shutil.rmtree(self.cluster.data(node), ignore_errors=True)
        shutil.rmtree(self.images.pop(node, self.cluster.data(node)), ignore_errors=True)
        self.files[node] = [self.file.read_text()]

    def restart(self, node):
        latest = self.file.read_text()
        self.files[node].append(latest)
        self.file.write_text(self.dice.choice(self.files[node]))
        self.cluster.start(node)
        self.file.write_text(latest)

    def apply(self):
        code, answer = self.cluster.cli("config", "apply", str(self.file))
        if code:
            print("   ", answer, flush=True)
        return code

    def production(self):
        return [node for node in self.cluster.nodes() if node["id"] in self.members]

    def settle(self):
        try:
            until(
                lambda: [n["up"] and "problem" not in n for n in self.production()] == [True] * len(self.members),
                120,
                "",
            )
        except TimeoutError:
            raise Bug(f"production does not recover: {self.production()}")


def stop_branch_cluster(cluster):
    for node in ("branch-1", "branch-2", "branch-3", "branch-gateway-1"):
        cluster.kill(node)


def main():
    cluster, dice = Cluster(shards=2, replicas=3, memory="512MB"), random.Random(SEED)
    file = Path(cluster.dir, "cluster.toml")
    file.write_text("rebuild_after_seconds = 20\n" + file.read_text())
    cluster.must("restart", "catalog-1", "catalog-2", "catalog-3")
    stop_branch_cluster(cluster)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    writer, operator = Writer(cluster), Operator(cluster, dice)
    writer.start()
    steps = [operator.drain, operator.heal, operator.replace, operator.empty, operator.new_authority]
    steps += [operator.copy_or_put_back] * 3
    for _ in range(0 if CONTROL else STEPS):
        step = dice.choice(steps + [operator.add] * (len(operator.members) < 5))
        print(step.__name__, operator.members, flush=True)
        step()
        operator.settle()
        known = len(writer.acknowledged)
        until(lambda: len(writer.acknowledged) > known, 60, "no write succeeds")
        lost = set(writer.acknowledged) - {row for row, in cluster.sql("production", "SELECT id FROM t")}
        if lost:
            raise Bug(f"after {step.__name__}, {len(lost)} acknowledged rows are gone")
    writer.stopped.set()


run(main)
