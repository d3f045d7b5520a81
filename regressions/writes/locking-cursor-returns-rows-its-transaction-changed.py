"""A FOR UPDATE cursor skips the rows that its own transaction changed before it fetched them, as in PostgreSQL.

Trigger: a transaction fetches one of four rows from a named portal, updates the third, deletes the fourth, and fetches
the rest. psycopg2 has no portals, so the script logs in with it and then speaks the protocol on its socket.
Right: rows 1 and 2, as on PostgreSQL.
With `control` the transaction changes only the row that it has fetched.

Status: fixed
"""

from lib import CONTROL, Cluster, Postgres, expect, run
from wire import PortalClient


def play(url):
    client = PortalClient(url)
    client.query("CREATE TABLE t (id int PRIMARY KEY, v int)")
    client.query("INSERT INTO t SELECT n, 0 FROM generate_series(1, 4) n")
    client.query("BEGIN")
    first = client.open("SELECT id FROM t ORDER BY id FOR UPDATE", fetch=1)
    client.query(f"UPDATE t SET v = 1 WHERE id = {1 if CONTROL else 3}")
    client.query(f"DELETE FROM t WHERE id = {1 if CONTROL else 4}")
    return first + client.fetch_rest()


def main():
    right = play(Postgres().url)
    assert right == ([1, 2, 3, 4] if CONTROL else [1, 2]), right
    expect(play(Cluster(shards=1, memory="512MB").url()), right, "the cursor's rows")


run(main)
