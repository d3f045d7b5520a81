"""A query of one shard with several reads mixes two instants if its first request is sent twice: it gives rows twice, or loses them.

Promise: a query reads at one instant, through subqueries and UNION. Pausing or cutting off a node never costs a right answer.
Trigger: the answer to the first read of a UNION ALL comes late, here since the gateway is paused for 2.5 s (a cut link or a stalled leader
does the same), so the gateway sends it again. Meanwhile another client moves 10 rows from the first part's condition to the second's.
Right: each of the 4,000 rows once. With `control` the pause is 0.5 s, and nothing is sent again.

Cause: each copy of a `Query` at `ReadAt.NEWEST` chooses a stamp of its own (`PastQueries.query`), but `Cursors.open` gives the second copy the
cursor of the first, if that has more pages. So the rows are of the earlier stamp, and the answer names the later one, at which the other reads are made.
`ResumingCursor` keeps that wrong stamp too, and `Queries.query` answers in the same way.

Status: fixed
"""

import signal
import threading
import time

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1, gateways=2, memory="512MB")
    reader, writer = cluster.connect(), cluster.connect(gateway=2)
    rows(
        writer,
        "CREATE TABLE t (k int, j int, done boolean, note text, PRIMARY KEY (k, j))",
        "INSERT INTO t SELECT 1, g, false, repeat('x', 2000) FROM generate_series(1, 4000) g",
    )
    query = "SELECT j, note FROM t WHERE k = 1 AND NOT done UNION ALL SELECT j, note FROM t WHERE k = 1 AND done"
    for n in range(5):
        rows(reader, query)
        found = []
        reading = threading.Thread(target=lambda: found.extend(rows(reader, query)))
        cluster.send(
            "production-1", signal.SIGSTOP
        )  # Only so that the pause begins between the request and its answer.
        reading.start()
        time.sleep(0.1)
        cluster.send("production-gateway-1", signal.SIGSTOP)
        cluster.send("production-1", signal.SIGCONT)
        time.sleep(0.3)
        rows(writer, f"UPDATE t SET done = true WHERE k = 1 AND j > {10 * n} AND j <= {10 * n + 10}")
        time.sleep(0.2 if CONTROL else 2.2)
        cluster.send("production-gateway-1", signal.SIGCONT)
        reading.join(30)
        expect((len(found), len({j for j, _ in found})), (4000, 4000), "the rows, and the distinct ones")


run(main)
