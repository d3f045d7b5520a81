"""After the branch cluster has lost its disks, its branches are still reported as `live` with no lag and no problem.

Promise: P is always accurate; a branch's `problem` says why it is not being fed; a merge survives a lost
branch cluster.
Trigger: the branch cluster's nodes are started again with empty disks.
Right: `branch list` and `branch status` name a problem (or the branch answers); an approved merge can be applied; and
`branch pause` returns. The control restarts the node with its disk.

Status: fixed
"""

import shutil
import subprocess
import time

import psycopg2

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
        "INSERT INTO invoices SELECT generate_series(1, 100)",
    )
    cluster.branch("tax", "ALTER TABLE invoices ADD COLUMN tax int")
    cluster.must("merge", "request", "tax")
    cluster.must("merge", "approve", "tax")
    cluster.kill("branch-1")
    if not CONTROL:
        shutil.rmtree(cluster.data("branch-1"))
    cluster.must("up")
    time.sleep(5)

    wrong = []
    try:
        cluster.sql("tax", "SELECT count(*) FROM invoices")
    except psycopg2.Error:
        listed, (code, status) = cluster.must("branch", "list")["branches"], cluster.cli("branch", "status", "tax")
        if listed and listed[0]["state"] == "live" and not listed[0].get("problem"):
            wrong.append(f"list: live, lag {listed[0].get('lag_ms')}, no problem")
        if code == 0 and not status.get("problem"):
            wrong.append(
                f"status: no problem, P and production at {[(s['applied_position'], s['production_position']) for s in status['shards']]}"
            )
    code, answer = cluster.cli("merge", "apply", "tax", "--no-wait")
    if code:
        wrong.append(f"merge apply: {answer['message']}")
    try:
        cluster.cli("branch", "pause", "tax", timeout=30)
    except subprocess.TimeoutExpired:
        wrong.append("branch pause does not return")
    expect(wrong, [], "wrong answers")


run(main)
