"""Promise: window functions with ROWS frames are supported.

Trigger: a sum from the current row to the end of a partition of 100,000 rows (what remains to be paid).
Right: it takes about as long as the sum from the start, as in PostgreSQL. The control sums from the start.

Status: fixed
"""

import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


def main():
    connection = Cluster().connect()
    rows(
        connection,
        "CREATE TABLE payments (id int PRIMARY KEY, cents int)",
        "INSERT INTO payments SELECT n, 1 FROM generate_series(1, 100000) n",
    )
    text = "SELECT sum(s) FROM (SELECT sum(cents) OVER (ORDER BY id ROWS BETWEEN {}) AS s FROM payments) x"
    quick, slow = text.format("UNBOUNDED PRECEDING AND CURRENT ROW"), text.format("CURRENT ROW AND UNBOUNDED FOLLOWING")
    right_quick = right_slow = [(5000050000,)]
    start = time.time()
    expect(rows(connection, quick), right_quick, quick)
    base = time.time() - start
    limit = max(15, 15 * base)
    rows(connection, f"SET statement_timeout = {int(limit * 1000)}")
    query, right = (quick, right_quick) if CONTROL else (slow, right_slow)
    try:
        expect(rows(connection, query), right, query)
    except psycopg2.errors.QueryCanceled:
        raise Bug(f"no answer in {limit:.0f} s, where the sum from the start took {base:.1f} s")


run(main)
