"""Promise: a branch shows production's rows that fit its schema, and only DDL that they do not fit fails.

Trigger, with no fault: two branches run the same migration, `amount` from integer to bigint. One merges, and production
then stores 5000000000. The other branch, whose column is bigint too, shows that row and lists no misfit. But
  1. any DDL on that table, such as a new nullable column, fails with 22003 "integer out of range";
  2. after an unrelated merge drops a check, the row disappears, as a misfit with that same reason.
Right: the DDL works, and the row shows. With `control` production stores 5, which also fits the type that nobody has now.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    value, widen = 5 if CONTROL else 5_000_000_000, "ALTER TABLE t ALTER amount TYPE bigint"
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, amount int, CONSTRAINT positive CHECK (id > 0))",
        "INSERT INTO t VALUES (1, 1)",
    )
    cluster.branch("mine", widen)
    cluster.branch("theirs", widen)
    cluster.merge("theirs")
    cluster.sql("production", f"INSERT INTO t VALUES (2, {value})")
    cluster.must("branch", "wait", "mine")
    right, wrong = [(1, 1), (2, value)], []
    expect(cluster.sql("mine", "SELECT id, amount FROM t ORDER BY id"), right, "the branch after the shared migration")

    try:
        cluster.sql("mine", "ALTER TABLE t ADD note text")
    except psycopg2.Error as error:
        wrong.append(f"ADD COLUMN fails with {error.pgcode} {error.diag.message_primary}")
    cluster.sql("theirs", "ALTER TABLE t DROP CONSTRAINT positive")
    cluster.merge("theirs")
    cluster.must("branch", "wait", "mine")
    got = cluster.sql("mine", "SELECT id, amount FROM t ORDER BY id")
    if got != right:
        reasons = [misfit["reason"] for misfit in cluster.must("branch", "misfits", "mine")["misfits"]]
        wrong.append(f"the bigint column shows {got}, right is {right}; misfits: {reasons}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
