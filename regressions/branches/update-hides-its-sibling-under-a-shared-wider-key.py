"""A branch shows every production row that it has not replaced or deleted. An UPDATE of one row changes one row.

Trigger: a branch widens the key, (account, id) to (account, id, version), and has written 3,000 other rows. The same key reaches
production through another branch, and production inserts version 2 of two rows. No fault and no race.
Right: both versions show, and the DELETE works. With `control` the branch has written 30 rows.

Status: fixed
"""

import sys

import psycopg2
from lib import CONTROL, Cluster, expect, run

KEY = "ALTER TABLE invoices DROP CONSTRAINT invoices_pkey, ADD PRIMARY KEY (%s)"


def main():
    cluster, count = Cluster(shards=1, memory="512MB"), 30 if CONTROL else 3000
    cluster.sql(
        "production",
        "CREATE TABLE invoices (account int, id int, version int NOT NULL, paid int, PRIMARY KEY (account, id))",
        "INSERT INTO invoices VALUES " + ", ".join(f"(1, {i}, 1, 0)" for i in range(1, count + 3)),
    )
    if "order" in sys.argv:
        cluster.branch("b", KEY % "account, version, id")
    else:
        cluster.branch("b", KEY % "account, id, version", "UPDATE invoices SET paid = 1 WHERE id > 2")
    cluster.branch("other", KEY % "account, id, version")
    cluster.merge("other")
    cluster.sql("production", "INSERT INTO invoices VALUES (1, 1, 2, 0), (1, 2, 2, 0)")
    cluster.must("branch", "wait", "b")
    read = "SELECT version, paid FROM invoices WHERE id = 1 ORDER BY version"
    assert cluster.sql("b", read) == [(1, 0), (2, 0)]
    shown = cluster.sql("b", "UPDATE invoices SET paid = 9 WHERE id = 1 AND version = 1", read)
    try:
        deleted = cluster.sql("b", "DELETE FROM invoices WHERE id = 2 RETURNING id")
    except psycopg2.Error as error:
        deleted = error.pgcode
    expect((shown, deleted), ([(1, 9), (2, 0)], [(2,), (2,)]), "the rows after the UPDATE, and the DELETE's answer")


run(main)
