"""One row's expression does not keep other clients from their shard.

Trigger: a row of 8 KB is inserted, changed and deleted under a unique index on a regular expression that is quadratic
on it. Before the delete all nodes restart, so that none remembers the entry.
Right: no other write, on production or on a branch, waits for a second. The index finds the row.
The control indexes a generated column with that expression.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run, until
from timing import Probes

CUT = "md5(regexp_replace(body, '(a*b|a)', 'x', 'g'))"
INDEXED = "cut" if CONTROL else CUT


def write(cluster, statement, ids):
    cluster.sql("production", statement)
    until(lambda: cluster.sql("dev", "SELECT id FROM notes") == ids, 200, "the branch's feed")


def timed(cluster, *steps):
    with Probes(cluster) as ours, Probes(cluster, database="dev", table="own") as branch:
        for statement, ids in steps:
            slowest = []
            slowest.append(
                branch.slowest_beside(
                    "on the branch",
                    lambda: slowest.append(ours.slowest_beside(statement, lambda: write(cluster, statement, ids))),
                )
            )
            ours.require(1000, *slowest)


def main():
    cluster = Cluster(shards=1, replicas=3)
    generated = f", cut text GENERATED ALWAYS AS ({CUT}) STORED" if CONTROL else ""
    cluster.sql(
        "production",
        f"CREATE TABLE notes (id int PRIMARY KEY, body text{generated})",
        f"CREATE UNIQUE INDEX ON notes (id, {INDEXED})",
    )
    cluster.branch("dev")
    timed(
        cluster,
        ("INSERT INTO notes VALUES (1, repeat('a', 8000))", [(1,)]),
        ("UPDATE notes SET id = 2, body = body || 'a'", [(2,)]),
    )
    found = cluster.sql("production", f"SELECT id FROM notes WHERE id = 2 AND {INDEXED} = md5(repeat('x', 8001))")
    expect(found, [(2,)], "the row by its entry")
    cluster.must("down")
    cluster.must("up")
    timed(cluster, ("DELETE FROM notes", []))


run(main)
