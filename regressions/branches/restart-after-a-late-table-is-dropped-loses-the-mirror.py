"""A clean restart of production during a first copy throws the mirror away, if a table that was still to come has been dropped.

Trigger: a proxy slows the first copy, as tables of many gigabytes would. A merge drops a table that has not arrived, and
production's node restarts cleanly.
Right: the small table, which had arrived, goes on answering with its own write. The control drops nothing.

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
    cluster = Proxied(shards=1)
    production, wrong = cluster.connect(), []

    def check(when):
        try:
            shown = cluster.sql("held", "SELECT id, v FROM small ORDER BY id")
        except psycopg2.Error as error:
            shown = str(error).splitlines()[0]
        if shown != [(1, 1), (2, 2)]:
            wrong.append(f"{when}, the branch gave {shown}")

    rows(production, "CREATE TABLE large (id int PRIMARY KEY, pad text)")
    for part in range(160):
        lines = (f"{part * 1000 + n}\t{base64.b64encode(os.urandom(750)).decode()}\n" for n in range(1000))
        production.cursor().copy_expert("COPY large FROM STDIN", io.StringIO("".join(lines)))
    rows(production, "CREATE TABLE small (id int PRIMARY KEY, v int)", "INSERT INTO small VALUES (1, 1)")
    time.sleep(5)
    cluster.branch("held")
    slow.set()
    cluster.sql("held", "INSERT INTO small VALUES (2, 2)")
    if not CONTROL:
        cluster.branch("tidy", "DROP TABLE large")
        cluster.merge("tidy")
    assert "large" in cluster.must("branch", "status", "held")["copy"]["tables"]
    check("at first")
    cluster.kill("production-1", signal.SIGTERM)
    cluster.start("production-1")
    time.sleep(15)
    check("15 s after the restart")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
