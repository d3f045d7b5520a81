"""A first copy leaves a slow lender for a quick one, also if that was no quicker when the copy began.

Trigger: production's nodes all send slowly for the first seconds after `branch create`, and the lender stays so.
Right: the rest comes from another node.
In the control the others are quick by the time that a second lender joins.

Status: fixed
"""
import glob
import threading
import time

import psycopg2

from lib import CONTROL, Bug, expect, run, until
from proxies import Proxied

SLOW_BYTES_PER_SECOND = 2_200_000
ROWS = 150_000


class Line:
    slow = False
    sent = free_at = 0

    def __init__(self):
        self.turn = threading.Lock()

    def __call__(self, piece):
        self.sent += len(piece)
        if self.slow:
            with self.turn:
                self.free_at = max(self.free_at, time.time() - 0.05) + len(piece) / SLOW_BYTES_PER_SECOND
                wait = self.free_at - time.time()
            time.sleep(max(0, wait))


def main():
    lines = [Line() for _ in range(3)]
    cluster = Proxied(lines, replicas=3, shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, words text)")
    words = " || ".join(f"md5(i || '{n}')" for n in range(50))
    for start in range(0, ROWS, 5000):
        cluster.sql("production", f"INSERT INTO t SELECT i, {words} FROM generate_series({start}, {start + 4999}) i")

    def logged(words):
        return sum(open(path).read().count(words) for path in glob.glob(f"{cluster.dir}/logs/branch-?.log"))

    for line in lines:
        line.slow, line.sent = True, 0
    cluster.api("POST", "/branches/b")
    joined = "The rest of the seed comes from"
    until(lambda: max(line.sent for line in lines) > 500_000 if CONTROL else logged(joined), 120, "no second lender")
    for line in sorted(lines, key=lambda line: line.sent)[:-1]:
        line.slow = False
    try:
        until(lambda: cluster.api("GET", "/branches/b")["state"] == "live", 120, "no branch")
        count = cluster.sql("b", "SET statement_timeout = '60s'", "SELECT count(*) FROM t")
    except (TimeoutError, psycopg2.errors.QueryCanceled) as late:
        raise Bug(f"the table had not come after {logged(joined)} more checkpoints: {late}")
    expect(count, [(ROWS,)], "the rows")


run(main)
