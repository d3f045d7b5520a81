"""Promise: record-migrations does not delete what other branches have recorded, and production's history is true to its schema.

Trigger: a pull request is split in two. Its branch had run `tax`, and undoes it (`db:migrate:undo`). A second branch runs `tax`, and is merged and
recorded. The first is then merged with its other migration, and recorded, once, right after its merge.
Right: production lists both, or a refusal. Here `tax` is deleted from the history though its column stays, so every later branch runs it again.
In the control the first branch never ran `tax`.

Status: fixed
"""

from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production", "CREATE TABLE sequelizemeta (name text PRIMARY KEY)", "CREATE TABLE invoices (id int PRIMARY KEY)"
    )
    up = ["ALTER TABLE invoices ADD tax int", "INSERT INTO sequelizemeta VALUES ('tax')"]
    down = ["ALTER TABLE invoices DROP tax", "DELETE FROM sequelizemeta WHERE name = 'tax'"]
    cluster.branch("memo", "ALTER TABLE invoices ADD memo text", "INSERT INTO sequelizemeta VALUES ('memo')")
    if not CONTROL:
        cluster.sql("memo", *up, *down)
    cluster.branch("tax", *up)
    cluster.merge("tax")
    cluster.must("record-migrations", "tax")
    cluster.merge("memo")
    code, answer = cluster.cli("record-migrations", "memo")
    cluster.sql("production", "SELECT tax, memo FROM invoices")
    if not cluster.sql("production", "SELECT 1 FROM sequelizemeta WHERE name = 'tax'"):
        raise Bug(f"production has the column tax and no longer lists it; exit {code}: {answer}")


run(main)
