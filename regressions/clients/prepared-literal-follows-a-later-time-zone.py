"""A supported statement gives PostgreSQL's result. There a prepared statement reads its literals once, when it is prepared.

Here a timestamptz literal without an offset is read anew in each run's time zone, so after SET timezone the same
statement finds other rows, and stores another instant. The control keeps the zone.

Status: fixed
"""
from lib import CONTROL, Cluster, Postgres, expect, rows, run


def play(client):
    rows(
        client,
        "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)",
        "PREPARE put AS INSERT INTO t VALUES ($1, '2020-01-01 00:00')",
        "PREPARE find AS SELECT id FROM t WHERE at = '2020-01-01 00:00' ORDER BY id",
        "EXECUTE put(1)",
        "SET timezone = '%s'" % ("UTC" if CONTROL else "Asia/Tokyo"),
        "EXECUTE put(2)",
    )
    return rows(client, "EXECUTE find"), rows(client, "SELECT count(DISTINCT at) FROM t")


run(lambda: expect(play(Cluster().connect()), play(Postgres().connect()), "the rows found, and the instants stored"))
