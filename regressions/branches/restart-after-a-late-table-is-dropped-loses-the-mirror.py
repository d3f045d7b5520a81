"""A clean restart of production during a first copy throws the mirror away, if a table that was still to come has been dropped.

Trigger: a proxy slows the first copy, as tables of many gigabytes would. A merge drops a table that has not arrived, and
production's node restarts cleanly.
Right: the small table, which had arrived, goes on answering with its own write. The control drops nothing.

Status: fixed
"""
import base64
import io
import os
import signal
import threading
import time

import psycopg2

from lib import CONTROL, Bug, rows, run
from proxies import Proxied

slow = threading.Event()


def pace(data):
    time.sleep(len(data) / (2e6 if slow.is_set() else 2e7))


def main():
    cluster = Proxied(pace, shards=1)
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
