"""With as many paused branches as are admitted, a branch node never starts again after a clean stop or an upgrade.

Promise: branches.md, How many branches: they are admitted if they fit, "whether they are idle, written or paused".
Trigger: paused branches of 100 tables, each with a few rows, and then more tables, are made until they are refused. Then `down` and `up`.
Right: the node starts and answers. The control's branches are live.

Status: fixed
"""

import http.client
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, HOME, PORT, Bug, Cluster, expect, rows, run

COLUMNS = ", ".join(f"column_{j} text" for j in range(19))
TABLE = "CREATE TABLE t{0} (id bigint PRIMARY KEY, " + COLUMNS + "); CREATE INDEX ON t{0} (column_0)"


def main():
    cluster = Cluster(shards=4, memory="512MB")
    token = open(f"{cluster.dir}/credentials/admin.token").read().strip()

    def api(method, path, body=None):
        server = http.client.HTTPConnection("127.0.0.1", PORT + 10, timeout=60)
        server.request(method, f"/api/v1{path}", body, {"Authorization": f"Bearer {token}"})
        return json.load(server.getresponse())

    def create(i):
        operation = api("POST", f"/branches/b{i}", json.dumps({"paused": not CONTROL}))
        while operation.get("finished") is False:
            operation = api("GET", f"/operations/{operation['id']}")
        return "finished" in operation

    def fill(i):
        with psycopg2.connect(cluster.url("b0")[:-1] + str(i)) as db:
            rows(
                db, ";".join(f"INSERT INTO t{j} (id) VALUES (1), (2), (3), (4), (5), (6), (7), (8)" for j in range(100))
            )
        db.close()

    cluster.sql("production", ";".join(map(TABLE.format, range(100))))
    branches = 0
    while create(branches):
        branches += 1
    assert branches > 5
    list(ThreadPoolExecutor(4).map(fill, range(branches)))
    try:
        for first in range(100, 400, 10):
            cluster.sql("production", ";".join(map(TABLE.format, range(first, first + 10))))
    except psycopg2.errors.ProgramLimitExceeded:
        pass
    cluster.must("down")

    def deaths():
        return open(f"{cluster.dir}/logs/branch-1.log").read().count("OutOfMemoryError")

    def starts():
        before, end = deaths(), time.time() + 90
        up = subprocess.Popen([f"{HOME}/anabranch", "up", "--dir", cluster.dir], stdout=subprocess.DEVNULL, stderr=-2)
        while up.poll() is None and deaths() == before and time.time() < end:
            time.sleep(0.3)
        up.kill()
        if up.wait() != 0:
            cluster.kill("branch-1")
        return up.returncode == 0

    if not (starts() or starts()):
        raise Bug(f"with {branches} branches, branch-1 did not start in two tries; it ran out of heap {deaths()} times")
    expect(cluster.sql("b0", "SELECT count(*) FROM t7"), [(8,)], "own rows")


run(main)
