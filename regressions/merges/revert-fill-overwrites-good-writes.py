"""Promise: a revert's fill also overwrites values that can be worked out backwards.

Trigger: after `USING price * 100`, clients write 700, 9900 and 250. Only 250 has no way back, so the refusal names it and advises a fill.
Right: with `--fill 'price = 0'`, 7, 99 and 0. The control writes no 250 and needs no fill.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production", "CREATE TABLE items (id int PRIMARY KEY, price int)", "INSERT INTO items VALUES (1, 1), (2, 2)"
    )
    cluster.branch("cents", "ALTER TABLE items ALTER price TYPE bigint USING price * 100")
    cluster.merge("cents")
    cluster.sql("production", "UPDATE items SET price = 700 WHERE id = 1", "INSERT INTO items VALUES (9, 9900)")
    if not CONTROL:
        cluster.sql("production", "UPDATE items SET price = 250 WHERE id = 2")
        expect(cluster.cli("merge", "revert", "cents")[0], 3, "the exit code of a revert that 250 blocks")
    cluster.must("merge", "revert", "cents", *([] if CONTROL else ["--fill", "price = 0"]))
    expect(
        cluster.sql("production", "SELECT price FROM items ORDER BY id"),
        [(7,), (2 if CONTROL else 0,), (99,)],
        "the prices",
    )


run(main)
