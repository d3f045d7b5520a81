"""While a mirror that fell off the log is copied again, every branch answers at its old position.

Trigger: the branch node is down for longer than the log lasts, while a large table is still to come. A proxy slows the
copies, as a table of many gigabytes would.
Right: the small table, which had arrived, answers with its own write during the new copy. So does a branch that is
`needs_rebase`, afterwards too. With `control` the first copy ends before the node stops.

Status: open, unchecked
"""
import base64
import io
import os
import re
import signal
import socket
import threading
import time

import psycopg2

from lib import CONTROL, PORT, Bug, Cluster, rows, run

slow = threading.Event()


def pump(source, sink, limited):
    try:
        while data := source.recv(1 << 16):
            sink.sendall(data)
            if limited and slow.is_set():
                time.sleep(len(data) / 2e6)
            elif limited:
                time.sleep(len(data) / 2e7)
    except OSError:
        pass
    for end in (source, sink):
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def listen(port):
    """An earlier run's closed connections may hold the port for a minute."""
    for _ in range(70):
        try:
            return socket.create_server(("127.0.0.1", port))
        except OSError:
            time.sleep(1)
    raise TimeoutError(f"port {port} is in use")


def forward(listener, port):
    while True:
        near, _ = listener.accept()
        try:
            far = socket.create_connection(("127.0.0.2", port))
        except OSError:
            near.close()
            continue
        for source, sink in ((near, far), (far, near)):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=(source, sink, source is far), daemon=True).start()


class Proxied(Cluster):
    """Production's shard nodes listen on 127.0.0.2, and are reached through 127.0.0.1."""

    def must(self, *words, **options):
        if words == ("up",):
            with open(f"{self.dir}/cluster.toml", "r+") as file:
                text = re.sub(r"(id = 'production-\d'\n)", r"\1bind = '127.0.0.2'\n", file.read())
                file.seek(0)
                file.write(text)
        return super().must(*words, **options)


def main():
    for port in range(PORT + 20, PORT + 22):
        threading.Thread(target=forward, args=(listen(port), port), daemon=True).start()
    cluster = Proxied(shards=1, retention="4MB")
    production, wrong = cluster.connect(), []

    def load(megabytes):
        for part in megabytes:
            lines = (f"{part * 1000 + n}\t{base64.b64encode(os.urandom(750)).decode()}\n" for n in range(1000))
            production.cursor().copy_expert("COPY large FROM STDIN", io.StringIO("".join(lines)))

    def check(branch, when):
        try:
            shown = cluster.sql(branch, "SELECT id, v FROM small ORDER BY id")
        except psycopg2.Error as error:
            shown = str(error).splitlines()[0]
        if shown != [(1, 1), (2, 2)]:
            wrong.append(f"{when}, {branch} gave {shown}")

    rows(production, "CREATE TABLE large (id int PRIMARY KEY, pad text)")
    load(range(160))
    rows(production, "CREATE TABLE small (id int PRIMARY KEY, v int)", "INSERT INTO small VALUES (1, 1)")
    time.sleep(5)
    cluster.branch("held")
    slow.set()
    assert "large" in cluster.must("branch", "status", "held")["copy"]["tables"]
    cluster.sql("held", "INSERT INTO small VALUES (2, 2)")
    cluster.branch("cents", "ALTER TABLE small ALTER v TYPE bigint USING v * 100")
    cluster.merge("cents")
    check("held", "at first")
    if CONTROL:
        slow.clear()
        cluster.must("branch", "verify", "held")
        slow.set()
    cluster.kill("branch-1", signal.SIGTERM)
    load(range(160, 170))
    time.sleep(3)
    cluster.start("branch-1")
    time.sleep(5)
    check("held", "during the new copy")
    slow.clear()
    cluster.must("branch", "wait", "cents")
    check("held", "after the new copy")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
