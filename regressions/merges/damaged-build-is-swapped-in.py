"""A merge swaps in a table whose file was damaged while the merge was `ready`, in place of a sound one.

Trigger: one replica, --postpone-swap, and one flipped bit in the largest file that the build made.
Right: the swap is refused or the table is built again, and all rows can be read. The control flips no bit.

Status: fixed, checked
"""
import glob
import os

import psycopg2
from lib import CONTROL, Cluster, expect, run

QUERY = "SELECT count(*), sum(length(note)) FROM t"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    right = cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, amount int, note text)",
        "INSERT INTO t SELECT n, n, 'a' FROM generate_series(1, 50000) n",
        QUERY,
    )
    cluster.branch("b", "ALTER TABLE t ADD digest text USING md5(id::text) || md5(note || amount::text)")
    cluster.merge("b", "--postpone-swap")
    # Only the new table has the digests, so its file is by far the largest.
    built = max(glob.glob(f"{cluster.data('production-1')}/shard-0/store-*/*.sst"), key=os.path.getsize)
    with open(built, "r+b") as file:
        middle = os.path.getsize(built) // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ (not CONTROL)]), middle)
    assert cluster.sql("production", QUERY) == right
    codes = [cluster.cli("merge", step, "b")[0] for step in ("swap", "finish")]
    try:
        got = cluster.sql("production", QUERY)
    except psycopg2.Error as error:
        got = error.pgcode
    expect(got, right, f"after swap and finish exited {codes}, the rows")


run(main)
