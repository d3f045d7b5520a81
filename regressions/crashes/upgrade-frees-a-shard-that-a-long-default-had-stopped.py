"""A shard that a check on a long default ended under 0.4.0 starts on this build, with the memory that it had.

With the argument `branch` the statement runs on a branch.
With `way-back` it does what the changelog says: a start with more memory, in which the column is dropped.
With `replicated` it has three replicas, and with `fewer` a shorter check. The control's check reads the column three times.

Status: fixed
"""
import contextlib
import json
import sys
import threading

import psycopg2
from lib import CONTROL, HOME, Bug, Cluster, expect, released, run, until

KEYS = [f"text_{n}" for n in range(1500)]
MENTIONS = 3 if CONTROL else 700 if "fewer" in sys.argv else len(KEYS)
DATABASE, NODE = ("texts", "branch-1") if "branch" in sys.argv else ("production", "production-1")


def alter(cluster):
    default = json.dumps({key: "x" * 100 for key in KEYS})
    has_all = " AND ".join(f"texts ? '{key}'" for key in KEYS[:MENTIONS])
    try:
        cluster.sql(DATABASE, f"ALTER TABLE shops ADD texts jsonb DEFAULT '{default}' CHECK ({has_all})")
    except psycopg2.Error:
        pass


def start_with(cluster, memory, instead_of):
    """Sets the memory of the node that has ended."""
    with open(f"{cluster.dir}/cluster.toml") as file:
        before, name, rest = file.read().partition(f"id = '{NODE}'")
    with open(f"{cluster.dir}/cluster.toml", "w") as file:
        file.write(before + name + rest.replace(instead_of, memory, 1))
    cluster.must("up")


def use_the_check(cluster):
    """The branch has the column, and keeps its check through a pause, a start and production's DDL."""
    cluster.must("branch", "pause", DATABASE)
    cluster.sql(DATABASE, "ALTER TABLE shops ADD city text")
    cluster.kill()
    cluster.must("up")
    cluster.must("branch", "resume", DATABASE)
    cluster.sql("production", "CREATE TABLE owners (id int PRIMARY KEY)", "INSERT INTO shops VALUES (2)")
    shops = "SELECT id FROM shops WHERE texts ? 'text_7' ORDER BY id"
    until(lambda: cluster.sql(DATABASE, shops) == [(1,), (2,)], 60, "production's row on the branch")
    with contextlib.suppress(psycopg2.errors.CheckViolation):
        cluster.sql(DATABASE, "INSERT INTO shops (id, texts) VALUES (3, '{}')")
        raise Bug("the branch took a row that breaks its check")
    cluster.must("branch", "verify", DATABASE)
    cluster.sql(DATABASE, "ALTER TABLE shops DROP texts")
    cluster.branch("another")
    cluster.all_up()


def main():
    cluster = Cluster(shards=1, replicas=3 if "replicated" in sys.argv else 1, home=released("0.4.0"))
    cluster.sql("production", "CREATE TABLE shops (id int PRIMARY KEY)", "CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.sql("production", "INSERT INTO orders VALUES (1)")
    if DATABASE != "production":
        cluster.sql("production", "INSERT INTO shops VALUES (1)")
        cluster.branch(DATABASE)
    client = threading.Thread(target=alter, args=(cluster,), daemon=True)
    client.start()
    until(lambda: not (client.is_alive() and cluster.pids(NODE)), 60, "the end of the DDL or of the node")
    cluster.kill()
    cluster.home = HOME
    if "way-back" in sys.argv:
        start_with(cluster, "4GB", "768MB")
        cluster.sql(DATABASE, "ALTER TABLE shops DROP texts")
        cluster.must("down")
        start_with(cluster, "768MB", "4GB")
    cluster.cli("up")
    try:
        cluster.sql(DATABASE, "SET statement_timeout = '40s'", "ALTER TABLE shops ADD name text")
    except psycopg2.Error as error:
        raise Bug(f"the next DDL gave {error.pgcode}; {NODE} {'runs' if cluster.pids(NODE) else 'has ended again'}")
    expect(cluster.sql(DATABASE, "SELECT id FROM orders"), [(1,)], "another table")
    if DATABASE != "production" and "way-back" not in sys.argv:
        use_the_check(cluster)


run(main)
