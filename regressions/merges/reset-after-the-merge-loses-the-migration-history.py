"""Promise: once a branch is merged and recorded, nothing is pending.

Trigger: a branch is reset between its merge and record-migrations.
Right: the migration is recorded, or record-migrations refuses. The control leaves the reset out.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production", "CREATE TABLE sequelizemeta (name text PRIMARY KEY)", "CREATE TABLE invoices (id int PRIMARY KEY)"
    )
    cluster.branch("tax", "ALTER TABLE invoices ADD tax int", "INSERT INTO sequelizemeta VALUES ('tax')")
    cluster.merge("tax")
    if not CONTROL:
        cluster.must("branch", "reset", "tax")
    code, _ = cluster.cli("record-migrations", "tax")
    if code == 0:
        expect(cluster.sql("production", "SELECT name FROM sequelizemeta"), [("tax",)], "production's history")


run(main)
