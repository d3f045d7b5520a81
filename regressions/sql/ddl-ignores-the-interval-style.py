"""A conversion turns an interval into text in the `postgres` style, whatever the session's IntervalStyle.

Right: the text that a query gives in that session, or a refusal. With `control` the style is `postgres`.

Status: open
"""

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, span interval)", "INSERT INTO t VALUES (1, '1 day')")
    cluster.branch("b")
    branch, style = cluster.connect("b"), "postgres" if CONTROL else "iso_8601"
    right = rows(branch, f"SET IntervalStyle = {style}", "SELECT span::text FROM t")
    try:
        rows(branch, "ALTER TABLE t ALTER span TYPE text")
    except psycopg2.errors.FeatureNotSupported:
        return
    expect(rows(branch, "SELECT span FROM t"), right, "the converted value")


run(main)
