"""Promise: an own write or delete stays until `branch reset`. After a revert an older branch is as if neither had happened.

Trigger, with no fault: the branch lacks production's table at the moment when its replaced rows must be noted.
  reverted: production drops the table. The branch inserts and deletes key 1. The drop is reverted: row 1 is back.
  rekeyed:  the branch deletes row 1 and is paused. Production changes the key and drops the table. The branch is resumed
            and the drop is reverted: row 1 is back, and row 2 is gone.
  twice:    both sides create the table and insert key 1, and the branch is rebased. Its own row shows. A check that all
            visible rows meet is refused, and after a new primary key the replaced row shows too.
With `control` the tables are not dropped, and `twice` is created by production alone.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    create = "CREATE TABLE {} (a int, id int, code int NOT NULL, PRIMARY KEY (a, id))".format
    rekey = "ALTER TABLE {0} DROP CONSTRAINT {0}_pkey, ADD PRIMARY KEY (a, code)".format
    cluster.sql(
        "production",
        create("reverted"),
        create("rekeyed"),
        *([create("twice")] if CONTROL else []),
        "INSERT INTO reverted VALUES (1, 1, 2), (1, 2, 1)",
        "INSERT INTO rekeyed VALUES (1, 1, 2), (1, 2, 1)",
    )
    cluster.branch("b", "DELETE FROM rekeyed WHERE id = 1")
    cluster.branch("c", *([] if CONTROL else [create("twice")]), "INSERT INTO twice VALUES (1, 1, 10)")
    cluster.sql("production", *([] if CONTROL else [create("twice")]), "INSERT INTO twice VALUES (1, 1, 11)")
    cluster.must("branch", "rebase", "c")
    cluster.must("branch", "wait", "c")
    wrong = []
    try:
        cluster.sql("c", "ALTER TABLE twice ADD CHECK (code = 10)")
    except psycopg2.Error as error:
        wrong.append(f"twice: a check that the only visible row meets fails with {error.pgcode}")
    cluster.refuses_new_key("c", rekey("twice"))

    cluster.must("branch", "pause", "b")
    cluster.branch("work", rekey("rekeyed"))
    cluster.merge("work")
    cluster.sql("work", "COMMENT ON TABLE reverted IS 'x'" if CONTROL else "DROP TABLE reverted, rekeyed")
    cluster.merge("work")
    cluster.must("branch", "resume", "b")
    cluster.must("branch", "wait", "b")
    cluster.sql(
        "b", "INSERT INTO reverted VALUES (1, 1, 9) ON CONFLICT DO NOTHING", "DELETE FROM reverted WHERE id = 1"
    )
    cluster.must("merge", "revert", "work")
    cluster.must("branch", "wait", "b")

    for branch, table, right in (("b", "reverted", [(2, 1)]), ("b", "rekeyed", [(2, 1)]), ("c", "twice", [(1, 10)])):
        got = cluster.sql(branch, f"SELECT id, code FROM {table} ORDER BY id, code")
        if got != right:
            wrong.append(f"{table}: got {got}, right is {right}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
