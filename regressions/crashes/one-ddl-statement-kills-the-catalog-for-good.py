"""Promise: up to a limit a statement works, and past it, it gets an error. No node dies. The catalog serves the API.

Trigger: one ALTER TABLE of under 800 bytes on a branch adds 20 columns `char(10000000) DEFAULT ''`.
The catalog has 384MB, which is what `anabranch up` gives it. There is no fault.
Right: it works or is refused, and `branch list` answers. The control has `char(100)`.

Status: fixed
"""

import subprocess
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int)")
    cluster.branch("b")
    actions = [f"ADD c{i} char({100 if CONTROL else 10_000_000}) DEFAULT ''" for i in range(20)]
    try:
        cluster.sql("b", "SET statement_timeout = '30s'", "ALTER TABLE t " + ", ".join(actions))
    except psycopg2.Error as error:
        print(f"the DDL gave {error.pgcode}", flush=True)
    if cluster.pids("catalog-1"):
        cluster.must("branch", "list")
        return
    cluster.kill()  # Also the gateways, so that nothing is sent again.
    try:
        cluster.cli("up", timeout=40)
    except subprocess.TimeoutExpired:
        pass
    time.sleep(15)
    raise Bug(
        f"the catalog exited; after a restart of everything, with no client, it is {'up' if cluster.pids('catalog-1') else 'dead again'}"
    )


run(main)
