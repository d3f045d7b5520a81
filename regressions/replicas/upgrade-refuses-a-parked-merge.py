"""A merge that 0.1.0 had built is thrown away after the upgrade, once any other table is created.

Promise: data of 0.1.0 opens as it is; a postponed merge stays `ready` until it is swapped; changes of
other tables do not affect a merge.
Trigger: a merge is postponed under 0.1.0. After the upgrade, an unrelated CREATE TABLE
runs on production, and then `merge swap`.
Right: the merge swaps. The control leaves the CREATE TABLE out.

Status: fixed
"""

from lib import CONTROL, HOME, Cluster, expect, released, run


def main():
    cluster = Cluster(memory="512MB", home=released("0.1.0"))
    cluster.sql(
        "production",
        "CREATE TABLE charges (id int PRIMARY KEY, cents int)",
        "INSERT INTO charges SELECT i, i FROM generate_series(1, 100) i",
    )
    cluster.branch("wider", "ALTER TABLE charges ALTER COLUMN cents TYPE bigint")
    expect(cluster.merge("wider", "--postpone-swap")["state"], "ready", "the postponed merge")
    cluster.must("down")

    cluster.home = HOME
    cluster.must("up")
    if not CONTROL:
        cluster.sql("production", "CREATE TABLE unrelated (id int PRIMARY KEY)")
    code, merge = cluster.cli("merge", "swap", "wider")
    expect((code, merge.get("state"), merge.get("problem", {}).get("message")), (0, "merged", None), "merge swap")


run(main)
