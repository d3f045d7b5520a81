"""Promise: an open transaction survives a swap. It gets 40001 only if its writes do not fit, its table is dropped,
rekeyed or has a key converted, or it writes after a swap that changed a table's meaning.

Trigger: a transaction inserts 200,000 rows. Two merges each add a nullable column. The first swaps while the transaction
is idle, and the second while its COMMIT runs. No node fails.
Right: the COMMIT succeeds. With `control` the second merge swaps just before the COMMIT.

Status: fixed
"""

import threading

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (0, 0)")
    cluster.branch("first", "ALTER TABLE t ADD a int")
    cluster.branch("second", "ALTER TABLE t ADD b int")
    client, errors = cluster.connect(), []
    rows(client, "BEGIN", "INSERT INTO t SELECT g, g FROM generate_series(1, 200000) g")
    cluster.merge("first")
    cluster.merge("second", "--postpone-swap")

    def commit():
        try:
            rows(client, "COMMIT")
        except psycopg2.Error as error:
            errors.append(f"{error.pgcode}: {error.diag.message_detail}")

    committer = threading.Thread(target=commit)
    if CONTROL:
        cluster.must("merge", "swap", "second")
    committer.start()
    if not CONTROL:
        cluster.must("merge", "swap", "second")
    committer.join()
    expect(
        (errors, cluster.sql("production", "SELECT count(*) FROM t")),
        ([], [(200001,)]),
        "the COMMIT's errors, and the rows",
    )


run(main)
