"""Promise: a branch rests only for rows whose stored expressions hold its shard for over 5 ms.

Trigger: a branch deletes 200 rows with a json document of 200 KB, under an index on one of its keys.
Right: that takes seconds at most, as in 0.4.0. The control's documents have 100 KB.

Status: fixed
"""
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster(shards=1)
    size = 100_000 if CONTROL else 200_000
    cluster.sql(
        "production",
        "CREATE TABLE events (id int PRIMARY KEY, doc json)",
        "CREATE INDEX ON events ((doc->>'kind'))",
        f"INSERT INTO events SELECT g, json_build_object('kind', g, 'body', repeat('x', {size}))"
        " FROM generate_series(1, 200) g",
    )
    cluster.branch("dev", "SELECT count(*) FROM events WHERE doc->>'kind' = '1'")
    began = time.time()
    try:
        rows(cluster.connect("dev"), "SET statement_timeout = '30s'", "DELETE FROM events")
    except psycopg2.errors.QueryCanceled:
        raise Bug("the delete of 200 rows on a branch had not ended after 30 s")
    print(f"the delete took {time.time() - began:.1f} s")


run(main)
