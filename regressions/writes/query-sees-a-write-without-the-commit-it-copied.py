"""A query sees a commit, but not the earlier one that its connection had read.

Promise: a query never sees "a commit, but not one that its connection had made or read before" (transactions.md, What a statement sees).
Trigger, with no fault, on three gateways: a slow report has begun. A transaction on two shards sets a = 1. Another connection reads that 1
with a query of one shard that has a subquery, and then writes it into b, on a third shard. The report gives b = 1 and a = 0.
Right: b <= a, as on PostgreSQL. With `control` the copier's query has no subquery.

Cause: a read at `ReadAt.oneShard` shows a transaction that was prepared, whatever stamp it then gets (`Undecided.isVisible`), but `PastQueries.run`
answers with `at.stamp()`. So the gateway does not learn the higher stamp, and its next commit gets a lower one than what it has read.
`ResumingCursor.keepInstant` reads every plain one-shard query of several pages in that way too.

Status: fixed
"""

import threading
import time

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    cluster = Cluster(shards=3, gateways=3, memory="512MB")
    report, copier, writer = (cluster.connect(gateway=n) for n in (1, 2, 3))
    a, b, c = (
        rows(report, f"SELECT min(g) FROM generate_series(1, 99) g WHERE anabranch_shard_of(g) = {n}")[0][0]
        for n in range(3)
    )
    rows(
        report,
        "CREATE TABLE t (k int PRIMARY KEY, v int, n int)",
        "CREATE TABLE items (k int, j int, PRIMARY KEY (k, j))",
        f"INSERT INTO t VALUES ({a}, 0, 0), ({b}, 0, 0), ({c}, 0, 0)",
    )

    def value(k):
        return f"(SELECT v FROM t WHERE k = {k})"

    read = f"SELECT v FROM t WHERE k = {a}" + ("" if CONTROL else f" AND v >= {value(a)}")
    slow = "(SELECT count(*) FROM generate_series(1, 30000000) g WHERE g % 7 = 0)"
    for n in range(1, 6):
        for _ in range(20):  # Plain traffic on b's shard, which advances its logical clock.
            rows(report, f"SELECT {value(b)}, {value(b)} + 1", f"UPDATE t SET n = n + 1 WHERE k = {b}")
        rows(
            writer,
            "BEGIN",
            f"UPDATE t SET v = {n} WHERE k = {a}",
            f"INSERT INTO items SELECT {c}, {n} * 10000 + g FROM generate_series(1, 4000) g",
        )
        seen = []
        reporting = threading.Thread(
            target=lambda: seen.extend(rows(report, f"SELECT {value(c)}, {slow}, {value(a)}, {value(b)}")[0])
        )
        reporting.start()
        committing = threading.Timer(0.2, rows, (writer, "COMMIT"))
        committing.start()
        end = time.time() + 30
        while (found := rows(copier, read)[0][0]) < n and time.time() < end:
            pass
        rows(copier, f"UPDATE t SET v = {found} WHERE k = {b}")
        committing.join(), reporting.join()
        print(f"round {n}: a = {seen[2]}, b = {seen[3]}")
        if seen[3] > seen[2]:
            raise Bug(
                f"one query gave a = {seen[2]} and b = {seen[3]}, though b was written from what had been read of a"
            )


run(main)
