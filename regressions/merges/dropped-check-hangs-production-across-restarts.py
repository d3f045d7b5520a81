"""A merge drops a check, and production goes on computing it for the revert, inside the logged commit. One INSERT then hangs the shard, also after a restart.

Status: fixed
"""
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run


def failure(cluster, statement):
    try:
        cluster.sql("production", "SET statement_timeout = '10s'", statement)
    except psycopg2.Error as error:
        return error.pgcode or "no connection"


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE posts (id int PRIMARY KEY, body text,"
        " CONSTRAINT short CHECK (length(regexp_replace(body, '(<script.*</script>|<[^>]*>)', '', 'g')) <= 280))",
        "INSERT INTO posts VALUES (1, '<b>hello</b>')",
    )
    cluster.branch("longer", "ALTER TABLE posts DROP CONSTRAINT short")
    cluster.merge("longer", *(["--keep", "0"] if CONTROL else []))
    inserted = failure(cluster, "INSERT INTO posts SELECT n, repeat('<script>', 25000) FROM generate_series(2, 11) n")
    read = "SELECT id FROM posts WHERE id = 1"
    if failure(cluster, read):
        cluster.kill("production-1")
        cluster.cli("start-node", "production-1")
        end = time.time() + 40
        while got := failure(cluster, read):
            if time.time() > end:
                raise Bug(f"the insert gave {inserted}, and reads still give {got} 40 s after a restart")


run(main)
