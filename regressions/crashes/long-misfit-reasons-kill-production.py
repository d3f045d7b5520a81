"""Promise: no node dies. A blocked merge names its misfits, and a branch lists them.

Trigger: a branch runs `ALTER ref TYPE integer USING ref::integer`. Production then stores 120 rows whose `ref` is 2 MB of text, a
quarter of the limit of a row. The approved merge is applied; with the argument `list`, `branch misfits` is run instead. Nodes have 768MB.
Right: the command names the rows, with a reason of bounded length, and every node stays up. The control's texts have 32 bytes.

Status: fixed
"""

import subprocess
import sys
import time

from lib import Bug, CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=2)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, ref text)")
    cluster.branch("b", "ALTER TABLE t ALTER ref TYPE integer USING ref::integer")
    cluster.must("merge", "request", "b")
    cluster.must("merge", "approve", "b")
    db = cluster.connect()
    for row in range(120):
        rows(db, f"INSERT INTO t VALUES ({row}, repeat(md5('{row}'), {1 if CONTROL else 62_500}))")
    cluster.must("branch", "wait", "b")
    nodes = ["catalog-1", "production-1", "branch-1"]
    command = ("branch", "misfits", "b") if "list" in sys.argv else ("merge", "apply", "b")
    try:
        code, answer = cluster.cli(*command, timeout=40)
    except subprocess.TimeoutExpired:
        code, answer = None, "no answer in 40 s"
    print(code, str(answer)[:200])
    time.sleep(3)
    dead = [node for node in nodes if not cluster.pids(node)]
    if dead:
        for node in dead:
            cluster.cli("start-node", node)
        time.sleep(20)
        again = [node for node in nodes if not cluster.pids(node)]
        raise Bug(f"`{' '.join(command)}` ended {dead}; dead again 20 s after a restart: {again}")
    expect(code, 0 if "list" in sys.argv else 3, "exit code")


run(main)
