"""A first copy forgets at a crash which checkpoint it was reading, unless that is its very first.

Trigger: production's node restarts cleanly just after `branch create`. When 80% of the large table has come, the
branch node is killed and started again. A proxy holds the copy to 8 MB/s, and counts its bytes.
Right: over half of the table is kept from before the crash. The control leaves out the early restart.

Status: fixed
"""
import base64
import io
import os
import re
import signal
import threading
import time

from lib import CONTROL, Bug, expect, rows, run, until
from proxies import Proxied

ROWS, BYTES = 70_000, 70_000_000
sent, allowed, turn = 0, float("inf"), threading.Lock()


def pace(data):
    global sent
    if len(data) > 4000:
        with turn:
            sent += len(data)
            time.sleep(len(data) / (8e6 if sent < allowed else 4e5))


def main():
    global sent, allowed
    cluster = Proxied(pace, shards=1)
    production = cluster.connect()
    rows(production, "CREATE TABLE events (id int PRIMARY KEY, pad text)")
    for start in range(0, ROWS, 1000):
        lines = (f"{n}\t{base64.b64encode(os.urandom(750)).decode()}\n" for n in range(start, start + 1000))
        production.cursor().copy_expert("COPY events FROM STDIN", io.StringIO("".join(lines)))
    until(lambda: all(s["settled"] for n in cluster.nodes() for s in n.get("shards", [])), 90, "not settled")
    cluster.branch("b")
    allowed = 0
    if not CONTROL:
        cluster.kill("production-1", signal.SIGTERM)
        cluster.start("production-1")
    sent, allowed = 0, 0.8 * BYTES
    until(lambda: sent >= allowed, 90, "the copy did not get that far")
    cluster.kill("branch-1")
    before, sent, allowed = sent, 0, float("inf")
    cluster.start("branch-1")
    expect(cluster.sql("b", "SELECT count(pad) FROM events"), [(ROWS,)], "the branch's rows")
    print(
        *re.findall(r"(?:Seeding shard|The rest of the seed).*", open(f"{cluster.dir}/logs/branch-1.log").read()),
        sep="\n",
    )
    told = f"of a table of {BYTES // 10**6} MB, {before // 10**6} were copied before the crash and {sent // 10**6} after it"
    if sent > BYTES / 2:
        raise Bug(told)
    print(told)


run(main)
