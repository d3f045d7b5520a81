"""A branch's check has a regular expression with nested counted repeats. Production's next write ends the feed of every branch, silently, and dropping that branch does not bring it back.

Status: fixed, checked
"""
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run

MOST = 5 if CONTROL else 50
# Up to 50 lists of up to 50 words.
PATTERN = "^(([a-z]* ?){0,%d},?){0,%d}$" % (MOST, MOST)


def arrives(cluster, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if cluster.sql("other", "SELECT id FROM orders"):
            return True
        time.sleep(0.5)
    return False


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production", "CREATE TABLE posts (id int PRIMARY KEY, tags text)", "CREATE TABLE orders (id int PRIMARY KEY)"
    )
    cluster.branch("other")
    try:
        cluster.branch("tidy", f"ALTER TABLE posts ADD CHECK (tags ~ '{PATTERN}')")
    except psycopg2.errors.InvalidRegularExpression:
        return
    cluster.sql("production", "INSERT INTO posts VALUES (1, 'red wine,cheese')", "INSERT INTO orders VALUES (1)")
    if not arrives(cluster, 15):
        cluster.must("branch", "drop", "tidy")
        after = "did" if arrives(cluster, 15) else "still did not"
        other = cluster.must("branch", "list")["branches"][0]
        raise Bug(
            f"a row of another table did not reach another branch in 15 s, and {after} after the drop of `tidy`. "
            f"It is listed as {other['state']}, with a lag of {other.get('lag_ms')} ms and the problem {other.get('problem')}"
        )


run(main)
