"""A statement within the limits does not end a node (docs/limits.md).

Trigger: statements with a value of 8 MB stay open on all 48 shards of one node of 768MB: a cursor, and then an update
that waits for locks.
Right: each gives its answer, its timeout or 53200, and the node lives. The control's value has 8 KB.

Status: fixed
"""

import psycopg2
from lib import CONTROL, Bug, Cluster, expect, rows, run

OTHER = f"body <> (SELECT repeat('x', {8_000 if CONTROL else 8_000_000}))"
SESSIONS = [
    ["BEGIN", f"DECLARE c CURSOR FOR SELECT id, repeat(body, 9000) FROM t WHERE {OTHER} ORDER BY id", "FETCH 1 FROM c"],
    ["SET lock_timeout = '10s'", f"UPDATE t SET body = 'y' WHERE {OTHER}"],
]


def main():
    cluster = Cluster(shards=48)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, body text)")
    cluster.sql("production", "INSERT INTO t SELECT g, 'x' FROM generate_series(1, 10000) g")
    node, holder = cluster.pids("production-1"), cluster.connect()
    rows(holder, "BEGIN", "UPDATE t SET body = 'z' WHERE id < 1000")
    for session in SESSIONS:
        try:
            cluster.sql("production", *session)
        except psycopg2.Error as error:
            print(session[1], error.pgcode, flush=True)
            if error.pgcode not in ("53200", "55P03"):
                raise Bug(f"got {error.pgcode}; the node {'runs' if cluster.pids('production-1') else 'has ended'}")
    expect(cluster.pids("production-1"), node, "the node's process")


run(main)
