"""Promise: a sort spills past 32 MB, a node stays within its memory, and no node dies.

Trigger: `SELECT id, doc FROM docs ORDER BY score` over 20,000 jsonb documents of 1 KB, which is 22 MB in all. The gateway has 512MB.
Right: the rows (or an error of class 53), and the gateway stays up.
The control selects the same documents as text.

Status: fixed
"""

import json
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=2)
    db = cluster.connect()
    doc = json.dumps([{"x": n % 10, "y": n % 7} for n in range(60)])
    rows(
        db,
        "CREATE TABLE docs (id int PRIMARY KEY, score int, doc jsonb)",
        f"INSERT INTO docs SELECT g, g * 7919 % 1000, '{doc}' FROM generate_series(1, 20000) g",
    )
    try:
        expect(len(rows(db, f"SELECT id, doc{'::text' if CONTROL else ''} FROM docs ORDER BY score")), 20000, "rows")
    except psycopg2.Error as error:
        time.sleep(2)
        alive = bool(cluster.pids("production-gateway-1"))
        if not alive or not (error.pgcode or "").startswith("53"):
            raise Bug(
                f"the query gave {error.pgcode or 'a lost connection'}, and the gateway is {'up' if alive else 'dead'}"
            )


run(main)
