"""An open cursor is charged for its own text, not for its plan. Thirty cursors on a view with a long list end the
gateway.

Status: fixed
"""
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster(shards=1)
    connection = cluster.connect()
    codes = ",".join(f"sku-{n}" for n in range(40_000))
    rows(
        connection,
        f"CREATE VIEW sample AS SELECT n, 'sku-' || n = ANY ('{{{codes}}}') AS recalled FROM generate_series(1, 9) n",
        "BEGIN",
    )
    for n in range(1, 61):
        try:
            rows(connection, f"DECLARE c{n} CURSOR FOR SELECT * FROM sample", f"FETCH 1 FROM c{n}")
            if CONTROL:
                rows(connection, f"CLOSE c{n}")
        except psycopg2.Error as error:
            if error.pgcode in ("53200", "54000"):
                return
            end = time.time() + 15
            while cluster.pids("production-gateway-1"):
                if time.time() > end:
                    raise
                time.sleep(0.5)
            raise Bug(f"cursor {n} of one connection ended production-gateway-1")


run(main)
