"""The diff takes a branch's new column for the old column that a revert has brought back, and misses the conflict.

Promises (docs/conflicts.md, rule 1): objects that both sides added count once only "if they are equal and got their
values by the same steps". (docs/in-place.md): a new column with a dropped one's name starts empty.

Trigger: a merge drops `fee`. A later branch adds a new `fee` that is 0 in every row, and rewrites `total` from it,
which changes no total there. The first merge is reverted, so production's `fee` has its old values again.

Right: the branch's merge is refused as a conflict, or totals stay as the branch showed them.
The control does not revert.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE bills (id int PRIMARY KEY, total int, fee int NOT NULL DEFAULT 0)",
        "INSERT INTO bills VALUES (1, 100, 7)",
    )
    cluster.branch("first", "ALTER TABLE bills DROP fee")
    cluster.merge("first")
    cluster.branch(
        "second",
        "ALTER TABLE bills ADD fee int NOT NULL DEFAULT 0",
        "ALTER TABLE bills ALTER total TYPE bigint USING total + fee",
    )
    if not CONTROL:
        cluster.must("merge", "revert", "first")
    cluster.cli("branch", "wait", "second")
    shown = cluster.sql("second", "SELECT id, total, fee FROM bills")
    print("the branch shows", shown)
    if cluster.cli("merge", "request", "second")[0] == 3:
        return
    cluster.must("merge", "approve", "second")
    cluster.must("merge", "apply", "second")
    expect(cluster.sql("production", "SELECT id, total, fee FROM bills"), shown, "production after the merge")


run(main)
