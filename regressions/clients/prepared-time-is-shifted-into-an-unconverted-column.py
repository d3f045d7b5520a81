"""Promise: after a merge in another time zone, a prepared statement keeps its meaning or fails with 0A000.

Trigger: a merge in New York makes one column a timestamptz. Statements that were prepared before, in UTC, pass a time
through that column into one that is still a timestamp: by `excluded`, or as the shared column of FULL JOIN ... USING.
Right: the same results as before the merge, or an error. The control converts in UTC.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run
from wire import PreparingClient

TEN = "2020-01-01 10:00"
STATEMENTS = [
    b"INSERT INTO visits (id, first) VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET last = excluded.first"
    b" RETURNING extract(hour FROM last)::int",
    b"SELECT calls.id FROM calls FULL JOIN visits USING (first) WHERE first = $1",
]


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE visits (id int PRIMARY KEY, first timestamp, last timestamp)",
        "CREATE TABLE calls (id int PRIMARY KEY, first timestamp)",
        "INSERT INTO visits VALUES (1, '2019-01-01', NULL)",
        f"INSERT INTO calls VALUES (9, '{TEN}')",
    )
    client = PreparingClient(cluster.url())
    prepared = [client.prepare(text) for text in STATEMENTS]
    before = [execute(0, TEN) for execute in prepared]
    assert before == [[10], [9]], before
    zone = "UTC" if CONTROL else "America/New_York"
    cluster.branch("b", f"SET timezone = '{zone}'", "ALTER TABLE visits ALTER first TYPE timestamptz")
    cluster.merge("b")
    after = [execute(0, TEN) for execute in prepared]
    print("after the merge:", after, cluster.sql("production", "SELECT last::text FROM visits"))
    if any(now not in (None, old) for old, now in zip(before, after)):
        raise Bug(f"the stored hour and the row found were {before}, and are now {after}")


run(main)
