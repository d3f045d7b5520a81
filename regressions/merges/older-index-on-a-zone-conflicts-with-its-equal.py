"""Promise (conflicts): the same edit on both sides is no conflict.

Trigger: a branch makes an index on `at AT TIME ZONE 'Europe/Paris'` under 0.2.0.
After the upgrade another branch makes the same index, and merges.
Right: the first branch has no conflict. Here it conflicts with a definition that reads the same.
Cause: a new index records its zone's rules, and `Rule.OfIndex.definition` compares them.
In the control the zone is UTC.

Status: fixed
"""

from lib import CONTROL, HOME, Cluster, expect, released, run

INDEX = f"CREATE INDEX by_local ON t ((at AT TIME ZONE '{'UTC' if CONTROL else 'Europe/Paris'}'))"


def main():
    cluster = Cluster(shards=1, memory="512MB", home=released("0.2.0"))
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)", "INSERT INTO t VALUES (1, now())")
    cluster.branch("older", INDEX)
    cluster.must("down")

    cluster.home = HOME
    cluster.must("up")
    cluster.branch("newer", INDEX)
    cluster.merge("newer")
    expect(cluster.cli("diff", "older")[1]["conflicts"], [], "the conflicts")


run(main)
