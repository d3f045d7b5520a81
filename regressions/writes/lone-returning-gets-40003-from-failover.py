"""A lone write that returns over 1 MB gets 40003 from a crash of its shard's node, though the shard is back at once.

Promise: a lone statement gets no error from a failover, and 40003 comes only after 20 s of trying.
Trigger: four clients loop on UPDATE ... RETURNING 2 MB, each on one shard. The leader is killed and started, up to six times.
Right: no error.
Control: they return 0.5 MB.

Status: fixed
"""

import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


ROWS = 50 if CONTROL else 200


def main():
    cluster = Cluster(shards=1, replicas=3)
    cluster.sql(
        "production",
        "CREATE TABLE t (k int, id int, n int, body text, PRIMARY KEY (k, id))",
        *(f"INSERT INTO t SELECT {k}, g, 0, repeat('x', 10000) FROM generate_series(1, {ROWS}) g" for k in range(4)),
    )
    done, errors, end = threading.Event(), [], time.time() + 150

    def write(connection, k):
        while not done.is_set() and time.time() < end:
            start = time.time()
            try:
                rows(connection, f"UPDATE t SET n = n + 1 WHERE k = {k} RETURNING body")
            except psycopg2.Error as error:
                if time.time() - start < 19:
                    errors.append(f"{error.pgcode} after {time.time() - start:.1f} s: {str(error).splitlines()[0]}")

    for k in range(4):
        threading.Thread(target=write, args=(cluster.connect(), k), daemon=True).start()
    for _ in range(6):
        if errors or time.time() > end - 30:
            break
        leader = cluster.leader()
        cluster.kill(leader)
        time.sleep(3)
        cluster.start(leader)
        cluster.all_up()
    done.set()
    if errors:
        raise Bug(errors[0])


run(main)
