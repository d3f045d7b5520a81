"""Promise (transactions: Locks): a cursor skips the rows that its own transaction has changed before they are fetched, as in PostgreSQL.

Trigger: between Bind and the first Execute of `... OFFSET 2 FOR UPDATE`, the transaction deletes a row that the OFFSET passes over.
Right: that row no longer counts, so the cursor begins one row later. Here it gives a row that PostgreSQL does not.
Cause: `LockTrail.paged` drops the OFFSET's rows at Bind and keeps no step for them, so `LockedRows` never checks them.
With `control` nothing is deleted.

Status: fixed
"""

from lib import CONTROL, Cluster, Postgres, expect, run
from wire import PortalClient


def play(url):
    client = PortalClient(url)
    client.query("CREATE TABLE t (id int PRIMARY KEY)")
    client.query("INSERT INTO t SELECT generate_series(1, 5)")
    client.query("BEGIN")
    client.open("SELECT id FROM t ORDER BY id OFFSET 2 FOR UPDATE")
    if not CONTROL:
        client.query("DELETE FROM t WHERE id = 1")
    return client.fetch_rest()


def main():
    expect(play(Cluster(shards=1, memory="512MB").url()), play(Postgres().url), "the cursor's rows")


run(main)
