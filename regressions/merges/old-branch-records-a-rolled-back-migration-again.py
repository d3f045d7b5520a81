"""Promise: production's history lists a migration only if its schema has it, and record-migrations can be repeated.

Trigger: a history table whose key is the migration's name. One branch is merged and recorded, another rolls its migration
back and is recorded, and then the first is recorded again.
Right: the history stays empty. The control does not record the first branch again.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production", "CREATE TABLE sequelizemeta (name text PRIMARY KEY)", "CREATE TABLE invoices (id int PRIMARY KEY)"
    )
    cluster.branch("up", "ALTER TABLE invoices ADD tax int", "INSERT INTO sequelizemeta VALUES ('tax')")
    cluster.merge("up")
    cluster.must("record-migrations", "up")
    cluster.branch("down", "ALTER TABLE invoices DROP tax", "DELETE FROM sequelizemeta WHERE name = 'tax'")
    cluster.merge("down")
    cluster.must("record-migrations", "down")
    if not CONTROL:
        cluster.cli("record-migrations", "up")
    expect(cluster.sql("production", "SELECT name FROM sequelizemeta"), [], "production's history")


run(main)
