"""Promise: a query keeps its instant to the last row across a swap, and an open transaction survives a harmless one.

Trigger: a transaction writes a table, and opens a cursor with no FOR UPDATE and a subquery on it for each row. A merge then adds a column to the table that it reads.
Right: all its rows, as without the write. Here the next fetch gives 40001, "the schema changed while the statement was sending rows".
Cause: `PastQueries.run` answers as stale if the table has changed and the transaction is open on that shard (`CrossedSwaps.mayGoOn`), since its writes are in the new schema.
With `control` the transaction writes nothing.

Status: fixed, checked
"""

from lib import CONTROL, Cluster, expect, run
from wire import PortalClient

QUERY = "SELECT (SELECT v FROM t x WHERE x.id = s.id) FROM (SELECT id FROM t ORDER BY id) s"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)",
    )
    cluster.branch("b", "ALTER TABLE t ADD note text")
    client = PortalClient(cluster.url())
    client.query("BEGIN")
    client.query("SELECT 1" if CONTROL else "UPDATE t SET v = 3 WHERE id = 3")
    found = client.open(QUERY, fetch=1)
    cluster.merge("b")
    expect(found + client.fetch_rest(), [1, 2, 3], "the cursor's rows")


run(main)
