"""Promise: where no key serves a join, "the second side is read once, and spills to disk if it is large".

Trigger: the second side has 200,000 small rows, which is past the 32 MB at which it spills.
Right: it takes a few times as long as with 70,000 rows, which do not spill. The control has those.

Status: fixed
"""

import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


def main():
    connection = Cluster().connect()
    rows(
        connection,
        "CREATE TABLE payments (id int PRIMARY KEY, reference uuid, cents int, fee int)",
        "INSERT INTO payments SELECT n, md5(n::text)::uuid, 1, 1 FROM generate_series(1, 200000) n",
    )
    slow = "SELECT sum(b.cents), sum(b.fee) FROM payments a LEFT JOIN payments b ON a.reference = b.reference"
    quick = slow + " AND b.id <= 70000"
    right_quick, right_slow = [(70000, 70000)], [(200000, 200000)]
    start = time.time()
    expect(rows(connection, quick), right_quick, quick)
    base = time.time() - start
    limit = max(15, 15 * base)
    rows(connection, f"SET statement_timeout = {int(limit * 1000)}")
    query, right = (quick, right_quick) if CONTROL else (slow, right_slow)
    try:
        expect(rows(connection, query), right, query)
    except psycopg2.errors.QueryCanceled:
        raise Bug(f"no answer in {limit:.0f} s, where the join with 70,000 of the rows took {base:.1f} s")


run(main)
