"""A replica that must compute a slow index entry while it applies a commit keeps its shard waiting.

Trigger: production gets rows of 8 KB under an index on a regular expression that is quadratic on them. As soon as a
branch shows them, the branch shard's leader is killed. With the argument `replay`, production's only replica is killed
and started instead.
Right: the shard takes a write about as soon as it did after the same fault without those rows.
The control indexes a generated column with that expression.

Status: open, unchecked
"""
import sys
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run, until

CUT = "md5(regexp_replace(body, '(a*b|a)', 'x', 'g'))"
REPLAY = "replay" in sys.argv
DATABASE = "production" if REPLAY else "dev"
ROWS, MOST_SECONDS_LOST = 3, 10


def takes_a_write(cluster):
    try:
        return cluster.sql(DATABASE, "UPDATE probe SET n = n + 1 RETURNING n")
    except psycopg2.Error:
        return None


def outage(cluster, node):
    """Gives the seconds from the node's end to the shard's next write."""
    began = time.time()
    cluster.kill(node)
    if REPLAY:
        cluster.cli("start-node", node)
    until(lambda: takes_a_write(cluster), 900, "a write")
    return time.time() - began


def main():
    cluster = Cluster(shards=1, replicas=1 if REPLAY else 3)
    generated = f", cut text GENERATED ALWAYS AS ({CUT}) STORED" if CONTROL else ""
    cluster.sql(
        "production",
        f"CREATE TABLE notes (id int PRIMARY KEY, body text{generated})",
        f"CREATE INDEX ON notes ({'cut' if CONTROL else CUT})",
        "CREATE TABLE probe (id int PRIMARY KEY, n int)",
        "INSERT INTO probe VALUES (1, 0)",
    )
    if not REPLAY:
        cluster.branch("dev")
    until(lambda: takes_a_write(cluster), 60, "the first write")
    side = "production" if REPLAY else "branch"
    usual = outage(cluster, cluster.leader(side))
    cluster.must("up")

    cluster.sql("production", f"INSERT INTO notes SELECT i, repeat('a', 8000 + i) FROM generate_series(1, {ROWS}) i")
    until(lambda: cluster.sql(DATABASE, "SELECT count(*) FROM notes") == [(ROWS,)], 900, "the rows")
    taken = outage(cluster, cluster.leader(side))
    print(f"writes went on after {taken:.1f} s, and without the rows after {usual:.1f} s")
    if taken > usual + MOST_SECONDS_LOST:
        raise Bug(f"the shard took no write for {taken:.0f} s")


run(main)
