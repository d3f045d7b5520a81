"""A query of one shard misses a commit that another client has already seen, if that commit holds DDL.

Promise: a query always sees "a commit that any client had seen a part of, before the query began" (transactions.md, What a statement sees).
Trigger: transactions each create a table, and set rows a and b, on two shards, to n. The leaders of the catalog and of b's shard stall in turn, for 50 ms at most.
One client reads a = n. After that a client of the other gateway reads b, with a query of one shard that has a subquery, and gets n - 1.
Right: b >= a, as on PostgreSQL. With `control` the second query has no subquery.

Cause: the rows ride a switch, and show on each shard as it swaps. `Queries.run` and `PastQueries.readStamp` wait for such a transaction while the
shard is armed (`Transactions.ifMaybeVisible`). `PastQueries.query` at `ReadAt.NEWEST` does not, and `PastViews.met` passes over riders.

Status: fixed
"""

import os
import random
import signal
import threading
import time

from lib import Bug, CONTROL, Cluster, rows, run, until


def main():
    cluster = Cluster(shards=2, replicas=3, gateways=2, memory="512MB")
    writer, first, second = cluster.connect(), cluster.connect(), cluster.connect(gateway=2)
    a, b = (
        rows(writer, f"SELECT min(g) FROM generate_series(1, 99) g WHERE anabranch_shard_of(g) = {n}")[0][0]
        for n in range(2)
    )
    rows(writer, "CREATE TABLE t (k int PRIMARY KEY, v int)", f"INSERT INTO t VALUES ({a}, 0), ({b}, 0)")
    third = cluster.connect(gateway=2)
    until(lambda: cluster.leader(shard=0) != cluster.leader(shard=1), 100, "one node leads both shards")
    (pid,) = cluster.pids(cluster.leader(shard=1))
    (catalog,) = cluster.pids(cluster.leader("control"))
    end = time.time() + 30

    def migrate():
        n = 0
        while time.time() < end:
            n += 1
            rows(writer, "BEGIN", f"UPDATE t SET v = {n}", f"CREATE TABLE m{n} (k int PRIMARY KEY)", "COMMIT")
            time.sleep(0.03)

    def poll():
        while time.time() < end:
            rows(third, read)

    def stall():
        while time.time() < end:
            os.kill(catalog, signal.SIGSTOP)
            time.sleep(0.03)
            os.kill(pid, signal.SIGSTOP)
            os.kill(catalog, signal.SIGCONT)
            time.sleep(0.05)
            os.kill(pid, signal.SIGCONT)
            time.sleep(random.uniform(0, 0.03))

    read = f"SELECT v FROM t WHERE k = {b}" + ("" if CONTROL else f" AND v >= (SELECT v FROM t WHERE k = {b})")
    threads = [threading.Thread(target=work, daemon=True) for work in (migrate, poll, stall)]
    for thread in threads:
        thread.start()
    seen, wrong = -1, None
    while time.time() < end:
        before, seen = seen, rows(first, f"SELECT v FROM t WHERE k = {a}")[0][0]
        if seen > before and (later := rows(second, read)[0][0]) < seen:
            wrong, end = (
                f"one client read a = {seen}, and after that another read b = {later}, which the same commit had set",
                0,
            )
    for thread in threads:
        thread.join(30)
    print(seen, "commits")
    if wrong:
        raise Bug(wrong)


run(main)
