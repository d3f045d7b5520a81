"""Promise: a query may have 16 MB and 1,000,000 tokens. A gateway that lacks the memory gives 53200, and does not die.

Trigger: `SELECT * FROM t WHERE id IN (0, 1, ...)` with 499,000 values (3.4 MB, just under 1,000,000 tokens) on an empty table. The gateway has 512MB.
Right: no rows, or an error of class 53 or 54. The control has 50,000 values.

Status: fixed
"""

import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=2)
    db = cluster.connect()
    rows(db, "CREATE TABLE t (id int PRIMARY KEY)")
    try:
        expect(
            rows(db, f"SELECT * FROM t WHERE id IN ({','.join(map(str, range(50_000 if CONTROL else 499_000)))})"),
            [],
            "rows",
        )
    except psycopg2.Error as error:
        time.sleep(2)
        alive = bool(cluster.pids("production-gateway-1"))
        if not alive or (error.pgcode or "")[:2] not in ("53", "54"):
            raise Bug(
                f"the query gave {error.pgcode or 'a lost connection'}, and the gateway is {'up' if alive else 'dead'}"
            )


run(main)
