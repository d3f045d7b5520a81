"""Promise: an older branch keeps its feed when others merge, and a node stays within its memory.

Trigger, with no fault: a branch with no edits is left alone while 210 merges each add one value to an enum that a table
of one row uses. Right: the branch node stays up and the branch answers (or holds as `needs_rebase`).
With `control` the old branch is rebased after every 20 merges.

Status: fixed
"""

import json
import time
from urllib.request import Request, urlopen

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run, until


def main():
    cluster = Cluster(shards=1, memory="512MB")
    with open(f"{cluster.dir}/credentials/admin.token") as file:
        headers = {"Authorization": "Bearer " + file.read().strip()}

    def merge(step, **body):
        url = f"http://127.0.0.1:{cluster.port + 10}/api/v1/branches/work/merge/{step}"
        return json.load(urlopen(Request(url, json.dumps(body).encode(), headers), timeout=60))

    cluster.sql(
        "production",
        "CREATE TYPE kind AS ENUM ('a')",
        "CREATE TABLE t (id int PRIMARY KEY, k kind)",
        "INSERT INTO t VALUES (1, 'a')",
    )
    cluster.branch("old")
    cluster.branch("work")
    work = cluster.connect("work")
    for n in range(1, 211):
        try:
            rows(work, f"ALTER TYPE kind ADD VALUE 'v{n}'")
            merge("request"), merge("approve"), merge("apply", keep_seconds=0)
            until(lambda: merge("wait")["settled"] or not cluster.pids("branch-1"), 60, "the merge does not settle")
        except (OSError, psycopg2.Error):
            if cluster.pids("branch-1"):
                raise
        if not cluster.pids("branch-1"):
            with open(f"{cluster.dir}/logs/branch-1.log") as file:
                why = [line.strip() for line in file if "OutOfMemory" in line or "Exception" in line][-1:]
            cluster.cli("start-node", "branch-1")
            time.sleep(40)
            raise Bug(
                f"branch-1 exited at merge {n}: {why}; after a restart it is {'up' if cluster.pids('branch-1') else 'dead again'}"
            )
        if CONTROL and n % 20 == 0:
            cluster.must("branch", "rebase", "old")
    expect(cluster.sql("old", "SELECT id, k FROM t"), [(1, "a")], "the old branch")


run(main)
