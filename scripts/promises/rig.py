"""A cluster whose commands are recorded, and the faults and moves that it suffers."""
import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from urllib.parse import urlparse

import psycopg2

from lib import Cluster, shard_node, until
from network import cut_off
from record import note, say


class Rig(Cluster):
    def __init__(self, timed, label="", **options):
        """With `timed`, all but production runs on idle cores only, as if it had machines of its own."""
        self.timed, self.label, self.tokens, self.logins = timed, label, {}, {}
        self.striking, self.follower_reads = threading.Lock(), 0
        super().__init__(shards=3, gateways=2, **options)
        for node in self.layout():
            for pid in self.pids(node) if timed and not node.startswith("production") else []:
                subprocess.run(["chrt", "--all-tasks", "--idle", "--pid", "0", str(pid)], capture_output=True)

    def launch(self, *words, user=None, **options):
        urgent = words[0] == "up" or words[0] == "start-node" and words[1].startswith("production")
        idle = ["chrt", "--idle", "0"] if self.timed and not urgent else []
        env = {**os.environ, **({"ANABRANCH_TOKEN": self.tokens[user]} if user else {})}
        command = [*idle, f"{self.home}/anabranch", *words, "--dir", self.dir, "--json"]
        return subprocess.Popen(command, text=True, env=env, **options)

    def cli(self, *words, user=None):
        start = time.time()
        with self.launch(*words, user=user, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            try:
                out, err = process.communicate(timeout=900)
            except subprocess.TimeoutExpired:
                process.kill()
                out, err = process.communicate()
        try:
            answer = json.loads(out)
        except ValueError:
            answer = out + err
        shown = None if words[0] in ("url", "user") else answer
        note("command", db=self.label, words=words, user=user, start=start, code=process.returncode, answer=shown)
        if process.returncode:
            say(self.label, *words, "exited", process.returncode, str(answer)[:300])
        return process.returncode, answer

    def add_user(self, role):
        self.tokens[role] = self.must("user", "add", role, "--role", role)["token"]

    def connect(self, database="production", gateway=1, user=None):
        on_branch = database != "production"
        if (user, on_branch) not in self.logins:
            self.logins[user, on_branch] = urlparse(self.must("url", database, user=user)["url"])
        login, port = self.logins[user, on_branch], self.port + gateway - 1 + 5 * on_branch
        url = f"postgresql://{login.username}:{login.password}@{self.host}:{port}/{database}"
        connection = psycopg2.connect(url, connect_timeout=30)
        connection.autocommit = True
        return connection

    def layout(self):
        with open(f"{self.dir}/cluster.toml", "rb") as file:
            return {node["id"]: node for node in tomllib.load(file)["node"]}

    def monitor(self, node, path):
        """A page of a node's monitor port, or None unless its status is 200."""
        with open(f"{self.dir}/credentials/monitor.token") as file:
            headers = {"Authorization": f"Bearer {file.read().strip()}"}
        server = http.client.HTTPConnection(self.host, self.layout()[node]["port"] + 1, timeout=10)
        with contextlib.suppress(OSError), contextlib.closing(server):
            server.request("GET", path, None, headers)
            answer = server.getresponse()
            return answer.read().decode() if answer.status == 200 else None

    def await_health(self, *nodes):
        until(lambda: all(self.monitor(n, "/health") is not None for n in nodes), 240, f"{nodes} did not catch up")

    def count_follower_reads(self, node):
        """Call it once for each process, before that ends."""
        served = re.findall(r"follower_reads_total\{.*served.*} (\S+)", self.monitor(node, "/metrics") or "")
        self.follower_reads += int(sum(map(float, served)))

    def strike(self, how, node, seconds):
        say(self.label + how, node)
        if how == "wipe":
            self.await_health(*self.peers(node))
        start = time.time()
        try:
            if how == "pause":
                self.send(node, signal.SIGSTOP)
                time.sleep(seconds)
                self.send(node, signal.SIGCONT)
            elif how == "cut":
                cut_off(self.layout()[node]["port"], seconds)
            else:
                self.count_follower_reads(node)
                self.kill(node, signal.SIGTERM if how == "restart" else signal.SIGKILL)
                if how == "wipe":
                    shutil.rmtree(self.data(node))
                self.must("start-node", node)
            self.await_health(node)
        finally:
            note("fault", db=self.label, how=how, node=node, start=start)

    def peers(self, node):
        return [other for other in self.layout() if re.fullmatch(node.rsplit("-", 1)[0] + r"-\d+", other)]

    def suffer(self, draw, over):
        """Plays one fault after another. Each way meets each kind of node before any pair comes again."""
        ways = ["kill", "pause", "cut", "restart", "wipe"]
        pairs = [(how, side) for how in ways for side in ("production", "production", "branch", "catalog")]
        pairs += [(how, f"{side}-gateway") for how in ways[:2] for side in ("production", "branch")]
        while True:
            for how, side in draw.sample(pairs, len(pairs)):
                if over.wait(draw.uniform(3, 8)):
                    return
                place, seconds = draw.randrange(12), draw.uniform(1, 4)
                with self.striking:
                    nodes = [f"{side}-2"] if "gateway" in side else self.peers(f"{side}-1")
                    # While a replica moves, an emptied disk could be the second of its shard.
                    how = "kill" if how == "wipe" and len(nodes) > 3 else how
                    self.strike(how, nodes[place % len(nodes)], seconds)

    def rewrite(self, text):
        with open(f"{self.dir}/next.toml", "w") as file:
            file.write(text)
        os.replace(file.name, f"{self.dir}/cluster.toml")

    def move(self, side):
        """Drains a side's oldest node onto a new one, while the faults go on."""
        path, start = f"{self.dir}/cluster.toml", time.time()
        with self.striking, open(path) as file:
            old, *_, last = self.peers(f"{side}-1")
            new = f"{side}-{int(last.split('-')[1]) + 1}"
            port = max(node["port"] for node in self.layout().values()) + 2
            text = file.read() + shard_node(new, port, "768MB")
            self.rewrite(text)
            subprocess.run([f"{self.home}/anabranch", "config", "credentials", path], check=True, capture_output=True)
            self.must("start-node", new)
        say("move", old, "to", new)
        drained = re.sub(rf"\[\[node]]\nid = '{old}'\n(.+\n)*", "", text)
        with open(f"{self.dir}/drained.toml", "w") as file:
            file.write(drained)
        # It is refused while the new node does not answer.
        until(lambda: self.cli("config", "apply", file.name)[0] == 0, 600, "the replicas do not move")
        with self.striking:
            until(lambda: not json.loads(self.monitor(old, "/status")).get("shards"), 240, f"{old} keeps replicas")
            self.count_follower_reads(old)
            self.kill(old)
            shutil.rmtree(self.data(old))
            self.rewrite(drained)
        note("move", start=start, old=old, new=new)
