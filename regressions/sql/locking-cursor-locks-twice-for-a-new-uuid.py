"""Promise (transactions: Locks): FOR UPDATE locks the rows that it returns, and a function takes effect once for a row.

Trigger: a cursor that locks, in which the gateway computes gen_random_uuid() or clock_timestamp(). No write and no fault.
Right: a pick of 3 rows from a random key locks 3, and each advisory lock is taken once.
Here 6 rows are locked, and advisory locks are taken twice, so that they stay held after their unlock.
Cause: `Rehearsal` repeats only random() in its second pass. A new UUID or time makes other requests, and `Recording.replay`
uses up all its entries on one that it does not find, so that every later one is asked again too.
With `control` the queries use random().

Status: fixed, checked
"""

from lib import CONTROL, Cluster, expect, run
from wire import PortalClient

KEY = "md5(random()::text)" if CONTROL else "gen_random_uuid()::text"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, k text)",
        "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 2000) g",
    )
    client = PortalClient(cluster.url())

    def cursor(text):
        client.query("BEGIN")
        return client.open(text, fetch=100)

    picked = cursor(f"SELECT id FROM t WHERE k > (SELECT {KEY}) ORDER BY k LIMIT 3 FOR UPDATE SKIP LOCKED")
    locked = 2000 - len(cluster.sql("production", "SELECT id FROM t FOR UPDATE SKIP LOCKED"))
    client.query("COMMIT")
    cursor(
        "SELECT pg_try_advisory_lock(id)::int FROM"
        f" (SELECT id FROM (SELECT id FROM t WHERE id <= 10 FOR UPDATE) jobs ORDER BY {KEY}) shuffled"
    )
    client.query("COMMIT")
    unlock = "SELECT pg_advisory_unlock(g)::int FROM generate_series(1, 10) g"
    client.query(unlock)
    held = client.query(unlock).count(1)
    expect((locked, held), (len(picked), 0), "the rows locked, and the advisory locks held after their unlock")


run(main)
