"""While a mirror that fell off the log is copied again, every branch answers at its old position.

Trigger: the branch node is down for longer than the log lasts, while a large table is still to come. A proxy slows the
copies, as a table of many gigabytes would.
Right: the small table, which had arrived, answers with its own write during the new copy. So does a branch that is
`needs_rebase`, afterwards too. With `control` the first copy ends before the node stops.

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
    cluster = Proxied(pace, shards=1, retention="4MB")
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
