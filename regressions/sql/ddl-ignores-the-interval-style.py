"""A schema change turned an interval into text in the `postgres` style, whatever the session's IntervalStyle.

Right: the text that a query gives in that session, or a refusal. With `control` the style is `postgres`.

Status: fixed, checked
"""

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run

FILLS = [
    ("span", "ALTER TABLE t ALTER span TYPE text"),
    ("late", "BEGIN; ALTER TABLE t ALTER late TYPE text USING concat(late); COMMIT"),
    ("added", "ALTER TABLE t ADD added text DEFAULT interval '1 day'"),
    ("note", "UPDATE t SET note = kept || ''"),
]


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, span interval, late interval, kept interval, note text)",
        "INSERT INTO t VALUES (1, '1 day', '1 day', '1 day')",
    )
    cluster.branch("b")
    branch, style = cluster.connect("b"), "postgres" if CONTROL else "iso_8601"
    right = rows(branch, f"SET IntervalStyle = {style}", "SET anabranch.migration = on", "SELECT span::text FROM t")
    for column, fill in FILLS:
        try:
            rows(branch, fill)
        except psycopg2.errors.FeatureNotSupported as refusal:
            expect(f"IntervalStyle {style}" in str(refusal), True, f"the style is the reason in: {refusal}")
            rows(branch, "ROLLBACK")
        else:
            expect(rows(branch, f"SELECT {column} FROM t"), right, fill)

    rows(
        branch,
        "SET anabranch.migration = off",
        "ALTER TABLE t ADD pause interval DEFAULT 'P1D'",
        "CREATE VIEW v AS SELECT pause::text AS of_column, interval '1 day'::text AS of_constant FROM t",
        "CREATE TABLE u (id int PRIMARY KEY, note text DEFAULT interval '1 day')",
        "INSERT INTO u VALUES (1)",
    )
    for query in ("SELECT of_column FROM v", "SELECT of_constant FROM v", "SELECT note FROM u"):
        expect(rows(branch, query), right, query)


run(main)
