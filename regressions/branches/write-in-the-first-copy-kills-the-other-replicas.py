"""A first branch takes DDL and writes while the other replicas still lack the mirror.

Trigger: on a new first branch, add a column to a large table and update one of its rows, while another table is still
to come. No node is touched. A proxy holds the copy to 15 MB/s, so that 140 MB stand in for many gigabytes.
Right: the branch goes on answering, with its write, and all three replicas get their copy.
With `control` the two statements come after all replicas have it.

Status: fixed
"""
import base64
import glob
import io
import os
import re
import threading
import time

import psycopg2

from lib import CONTROL, Bug, expect, rows, run
from proxies import Proxied


def pace(data):
    time.sleep(len(data) / 1.5e7)


def main():
    cluster = Proxied(pace, shards=1, replicas=3)
    production, nodes = cluster.connect(), ["branch-1", "branch-2", "branch-3"]
    for table in ("charges", "events"):
        rows(production, f"CREATE TABLE {table} (id int PRIMARY KEY, pad text)")
        for part in range(70):
            lines = (f"{part * 1000 + n}\t{base64.b64encode(os.urandom(750)).decode()}\n" for n in range(1000))
            production.cursor().copy_expert(f"COPY {table} FROM STDIN", io.StringIO("".join(lines)))
    time.sleep(5)
    cluster.branch("tax")
    if CONTROL:
        cluster.must("branch", "pause", "tax")
        cluster.must("branch", "resume", "tax")
        time.sleep(15)
    cluster.sql("tax", "ALTER TABLE charges ADD tax int", "UPDATE charges SET tax = 5 WHERE id = 1")

    def dead():
        return [node for node in nodes if not cluster.pids(node)]

    for _ in range(30):
        time.sleep(0 if len(dead()) > 1 else 1)
    for path in glob.glob(f"{cluster.dir}/logs/branch-?.log"):
        print(os.path.basename(path), re.findall(r"ERROR.*\n.*", open(path).read())[:1])
    try:
        shown = cluster.sql("tax", "SELECT tax FROM charges WHERE id = 1")
    except psycopg2.Error as error:
        shown = str(error).splitlines()[0]
    if ended := dead():
        for node in ended:
            threading.Thread(target=cluster.cli, args=("start-node", node), daemon=True).start()
        time.sleep(25)
        raise Bug(f"{ended} ended, and the branch gave {shown}. After a restart, {dead()} had ended again")
    expect(shown, [(5,)], "the branch's write")
    cluster.must("branch", "verify", "tax")


run(main)
