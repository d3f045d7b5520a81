"""Every branch shows the same rows after an upgrade, also on a replica that applies the old entries only afterwards.

Trigger: under 0.3.0, branches write, take keys, pause and rebase at random, while production
moves rows and changes its key. One replica is down for all of that, and the others are killed. SEED picks the story.
Right: each branch shows what 0.3.0 showed, whether that replica leads or another. With `control` it stays up.

Status: fixed
"""

import os
import random

import psycopg2

from lib import CONTROL, HOME, Cluster, expect, released, run, until

KEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, %s)"
COLUMNS = "id", "code", "ref"
NAMES = [f"b{n}" for n in range(6)]


def main():
    draw = random.Random(int(os.environ.get("SEED", "1")))
    cluster = Cluster(shards=1, replicas=3, home=released("0.3.0"))
    cluster.sql(
        "production",
        "CREATE TABLE t (a int, id int, code int NOT NULL, ref int NOT NULL, v int, PRIMARY KEY (a, id))",
        "INSERT INTO t SELECT 1, g, g, g, 0 FROM generate_series(1, 6000) g",
    )
    for name in NAMES:
        cluster.branch(name)
    # A pause waits until a majority has the mirror.
    cluster.must("branch", "pause", NAMES[0])
    # The lead returns only to the preferred replica.
    late = "branch-1"
    until(lambda: cluster.leader("branch") == late, 120, "the preferred replica does not lead")
    if not CONTROL:
        cluster.kill(late)

    def some_rows():
        return f"{draw.choice(COLUMNS)} % {draw.choice([2, 7, 11, 13])} = 1"

    key = "id"
    for turn in range(1, 4):
        for name in NAMES:
            steps = [f"DELETE FROM t WHERE {some_rows()}", f"UPDATE t SET v = {turn} WHERE {some_rows()}"]
            steps += [f"INSERT INTO t VALUES (1, -{turn}, -{turn}, -{turn}, 9)", KEY % draw.choice(COLUMNS)]
            for step in draw.sample(steps, 2):
                try:
                    cluster.sql(name, step)
                except psycopg2.IntegrityError:
                    pass
        for column in COLUMNS:
            cluster.sql("production", f"UPDATE t SET {column} = {column} + 10000 WHERE {some_rows()}")
        cluster.sql("production", f"DELETE FROM t WHERE id % 17 = {turn}")
        key = draw.choice([column for column in COLUMNS if column != key])
        cluster.branch(f"merge{turn}", KEY % key)
        cluster.merge(f"merge{turn}")
        for name in NAMES:
            cluster.cli("branch", draw.choice(["rebase", "rebase", "pause", "resume"]), name)

    def shown():
        for name in NAMES:
            if cluster.must("branch", "status", name)["state"] == "live":
                cluster.must("branch", "wait", name)
        return {(name, *row) for name in NAMES for row in cluster.sql(name, "SELECT * FROM t")}

    right = shown()
    cluster.kill()
    cluster.home = HOME
    cluster.must("up")
    until(lambda: cluster.leader("branch") == late, 240, "the lead did not return")
    expect(sorted(shown() ^ right)[:10], [], "the rows that differ on the replica that replayed")
    cluster.kill(late)
    expect(sorted(shown() ^ right)[:10], [], "the rows that differ on another")


run(main)
