"""A view's meaning is fixed at its creation, and a revert that would break a later view is refused and names it.

A merge turns dollars into cents, and a view is then created over the cents. The revert succeeds with no warning, and
the view reads dollars as cents. In the control the merge also changes the type, and the revert is refused.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE items (id int PRIMARY KEY, price int)", "INSERT INTO items VALUES (1, 700)")
    cluster.branch("cents", f"ALTER TABLE items ALTER price TYPE {'bigint' if CONTROL else 'int'} USING price * 100")
    cluster.merge("cents")
    cluster.sql("production", "CREATE VIEW list AS SELECT id, price / 100 AS dollars FROM items")
    before = cluster.sql("production", "SELECT * FROM list")
    code, answer = cluster.cli("merge", "revert", "cents")
    assert code in (0, 3), answer
    expect(cluster.sql("production", "SELECT * FROM list"), before, f"the view after a revert that exited {code}")


run(main)
