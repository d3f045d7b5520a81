"""No branch's own writes hold up the other branches of its shard.

Trigger: a branch has a primary key of its own, and has deleted 200,000 rows. Another branch merges the same key.
Right: a third branch answers each write within half a second meanwhile. With `control` the first has deleted 40 rows.

Status: fixed
"""

import threading
import time

from lib import Bug, CONTROL, Cluster, rows, run

KEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)"
ROWS = 200_000


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE s (id int PRIMARY KEY, n int)",
        "INSERT INTO s VALUES (1, 0)",
        "CREATE TABLE t (a int, id int, code int NOT NULL, PRIMARY KEY (a, id))",
        f"INSERT INTO t SELECT 1, n, -n FROM generate_series(1, {ROWS}) n",
    )
    cluster.branch("b", KEY, f"DELETE FROM t WHERE id <= {40 if CONTROL else ROWS}")
    cluster.branch("other", KEY)
    cluster.branch("third")
    third, done, waits = cluster.connect("third"), threading.Event(), []

    def write():
        while not done.wait(0.01):
            start = time.time()
            try:
                rows(third, "UPDATE s SET n = n + 1")
            finally:
                waits.append(time.time() - start)

    writer = threading.Thread(target=write)
    writer.start()
    try:
        cluster.merge("other")
        cluster.must("branch", "wait", "b")
    finally:
        done.set()
        writer.join()
    if max(waits) > 0.5:
        raise Bug(f"a write on the third branch took {max(waits):.1f} s")


run(main)
