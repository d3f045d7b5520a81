"""A gateway that starts with an empty folder works as if `upgrade finish` had not been run, and repeats serial values.

Promise: sequences.md: "Once `setval` or `RESTART` has returned, no gateway gives a lower value." The only stated limit is
"until `upgrade finish`", and this cluster was born on this release. Production needs no catalog.
Trigger: the catalog is down, and a gateway starts on a new disk ("If only the disk was lost, just start the node again").
Through it, rows are loaded with their own ids, and `setval` follows. The other gateway then gives a loaded id.
The control keeps the gateway's folder.

Status: fixed, checked
"""
import shutil
import time

import psycopg2
from lib import CONTROL, Cluster, expect, rows, run, until


def main():
    cluster = Cluster(gateways=2, memory="512MB")

    def connect():
        try:
            return cluster.connect(gateway=2)
        except psycopg2.OperationalError:
            return None

    first = cluster.connect()
    rows(first, "CREATE TABLE t (tenant int, id serial, PRIMARY KEY (tenant, id))", "INSERT INTO t (tenant) VALUES (1)")
    cluster.kill("catalog-1")
    cluster.kill("production-gateway-2")
    if not CONTROL:
        shutil.rmtree(cluster.data("production-gateway-2"))
    cluster.start("production-gateway-2")
    second = until(connect, 60, "the gateway does not start")
    rows(second, "INSERT INTO t SELECT 2, n FROM generate_series(2, 1000) n")
    print("setval gave", rows(second, "SELECT setval(pg_get_serial_sequence('t', 'id'), max(id)) FROM t"))
    for pause in (0, 1):
        time.sleep(pause)
        print("the other gateway then gave", rows(first, "INSERT INTO t (tenant) VALUES (1) RETURNING id"))
    expect(rows(first, "SELECT id FROM t GROUP BY id HAVING count(*) > 1 ORDER BY id"), [], "ids that two rows have")


run(main)
