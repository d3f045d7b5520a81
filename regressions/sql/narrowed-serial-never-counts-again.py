"""Serial columns work on a branch, whose integer values start above 2,000,000,000; a rebase after a revert gives a branch the old schema.

Trigger: a merge widens a serial key to bigint and is reverted. As docs/reverting.md says, the branch is rebased. Nobody has inserted on it.
Right: an INSERT on the branch gets a number.
The control reads the table once before the first INSERT, so that the gateway knows the new type.

Status: fixed, checked
"""

import psycopg2

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE invoices (id serial PRIMARY KEY, cents int)",
        "INSERT INTO invoices (cents) VALUES (1)",
    )
    cluster.branch("wide", "ALTER TABLE invoices ALTER id TYPE bigint", "SELECT * FROM invoices")
    cluster.merge("wide")
    cluster.must("merge", "revert", "wide")
    cluster.must("branch", "rebase", "wide")
    if CONTROL:
        cluster.sql("wide", "SELECT * FROM invoices")
    outcomes = []
    for attempt in range(3):
        if attempt == 2:
            cluster.must("branch", "reset", "wide")
        try:
            cluster.sql("wide", "INSERT INTO invoices (cents) VALUES (2)")
            outcomes.append("ok")
        except psycopg2.Error as error:
            outcomes.append(error.pgcode)
    expect(outcomes, ["ok"] * 3, "two inserts, and one after `branch reset`")


run(main)
