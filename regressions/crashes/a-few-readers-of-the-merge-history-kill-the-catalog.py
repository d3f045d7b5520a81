"""Four readers of `GET /merges`, as four consoles on the page Merges are, end the catalog's leader.

Promise: the catalog bounds old merges by their size, takes 1,024 requests, and no node dies (docs/http-api.md).
Trigger: old merges with 16 MB of SQL in all, which is what the catalog keeps, and a catalog of 256MB.
Right: each gets the list or 503. The control reads one at a time.

Status: fixed
"""

import signal
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.kill("catalog-1", signal.SIGTERM)
    with open(f"{cluster.dir}/cluster.toml") as file:
        text = file.read()
    with open(f"{cluster.dir}/cluster.toml", "w") as file:
        file.write(text.replace("384MB", "256MB"))
    cluster.must("up")
    with open(f"{cluster.dir}/credentials/admin.token") as file:
        headers = {"Authorization": f"Bearer {file.read().strip()}"}

    def call(method, path):
        url = f"http://127.0.0.1:{cluster.port + 10}/api/v1/{path}"
        try:
            return len(
                urllib.request.urlopen(urllib.request.Request(url, headers=headers, method=method), timeout=60).read()
            )
        except OSError as error:
            return str(error)

    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.branch("b", f"COMMENT ON TABLE t IS '{'x' * 500_000}'")
    for _ in range(40):
        call("POST", "branches/b/merge/request")
        call("POST", "branches/b/merge/cancel")
    answers = list(ThreadPoolExecutor(1 if CONTROL else 4).map(lambda _: call("GET", "merges"), range(12)))
    time.sleep(2)
    if not cluster.pids("catalog-1"):
        raise Bug(f"the catalog exited; the answers were {set(answers)}")


run(main)
