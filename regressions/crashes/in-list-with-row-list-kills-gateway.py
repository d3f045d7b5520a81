"""Promise: a statement within the limits works, a node stays within its memory, and no node dies.

Trigger: `WHERE tenant IN (3,000 values) AND (a, b) IN (3,000 pairs)` on an empty table, a query of 55 KB. The gateway has 512MB.
Right: 0 rows (or an error of class 53 or 54), and the gateway stays up.
The control leaves the list of tenants out.

Status: fixed
"""

import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=2)
    db = cluster.connect()
    rows(db, "CREATE TABLE t (tenant int, a int, b int, PRIMARY KEY (tenant, a, b))")
    tenants = "true" if CONTROL else f"tenant IN ({', '.join(map(str, range(3000)))})"
    pairs = ", ".join(f"({n}, {n})" for n in range(3000))
    try:
        expect(rows(db, f"SELECT * FROM t WHERE {tenants} AND (a, b) IN ({pairs})"), [], "rows")
    except psycopg2.Error as error:
        time.sleep(2)
        alive = bool(cluster.pids("production-gateway-1"))
        if not alive or (error.pgcode or "")[:2] not in ("53", "54"):
            raise Bug(
                f"the query gave {error.pgcode or 'a lost connection'}, and the gateway is {'up' if alive else 'dead'}"
            )


run(main)
