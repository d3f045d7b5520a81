"""A statement that gave PostgreSQL's answer on 0.2.0 still gives it.

Trigger: id IN ((SELECT max(id) FROM t)), and a row comparison with clock_timestamp() in a field before the last.
Right: the rows that PostgreSQL and 0.2.0 give. The control uses = and now().

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    connection = Cluster().connect()
    rows(connection, "CREATE TABLE t (id int PRIMARY KEY, ts timestamptz)", "INSERT INTO t VALUES (1, '2020-01-01')")
    got = []
    for where in (
        f"id {'=' if CONTROL else 'IN'} ((SELECT max(id) FROM t))",
        f"(ts, id) < ({'now' if CONTROL else 'clock_timestamp'}(), 3)",
    ):
        try:
            got.append(rows(connection, f"SELECT id FROM t WHERE {where}"))
        except psycopg2.Error as error:
            got.append(error.pgcode)
    expect(got, [[(1,)], [(1,)]], "the two queries")


run(main)
