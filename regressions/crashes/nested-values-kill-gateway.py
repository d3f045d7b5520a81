"""Promise: expressions and subqueries nest up to 200 deep. No node dies. Statement_timeout works.

Trigger: `SELECT (VALUES ((VALUES (... 1 ...))))`, 25 deep, which is 260 bytes. The gateway has 512MB.
Right: 1 (or an error of class 53 or 54), and the gateway stays up. The control nests SELECT in place of VALUES.

Status: fixed
"""

import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=2)
    db = cluster.connect()
    rows(db, "SET statement_timeout = '5s'")
    try:
        expect(rows(db, "SELECT " + ("(SELECT (" if CONTROL else "(VALUES (") * 25 + "1" + "))" * 25), [(1,)], "rows")
    except psycopg2.Error as error:
        time.sleep(2)
        alive = bool(cluster.pids("production-gateway-1"))
        if not alive or (error.pgcode or "")[:2] not in ("53", "54"):
            raise Bug(
                f"the query gave {error.pgcode or 'a lost connection'}, and the gateway is {'up' if alive else 'dead'}"
            )


run(main)
