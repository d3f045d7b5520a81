"""Promise: production's history lists a migration only if its schema has it. record-migrations refuses after a revert that makes it unsure.

Trigger: two stacked branches share the migration `tax`. The first is merged, the second is rebased, and the first is reverted.
The second is then merged, which brings only its own `memo`, and recorded. With the argument `empty`, the upper branch is merged
first, the lower one's merge is empty, the upper one is reverted, and the lower one is recorded.
Right: a refusal, or a history without `tax`. Here it exits 0 and lists `tax`, so no tool will ever add that column. The control does not revert.
Since 0.6.0 it is also right to be told to run the migration on a new branch.

Status: fixed
"""

import sys

from lib import CONTROL, Bug, Cluster, run
from stacks import or_a_new_branch


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE sequelizemeta (name text PRIMARY KEY)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
        "CREATE TABLE people (id int PRIMARY KEY)",
    )
    tax = ["ALTER TABLE invoices ADD tax int", "INSERT INTO sequelizemeta VALUES ('tax')"]
    cluster.branch("lower", *tax)
    cluster.branch("upper", *tax, "ALTER TABLE people ADD memo text", "INSERT INTO sequelizemeta VALUES ('memo')")
    first, second = ("upper", "lower") if "empty" in sys.argv else ("lower", "upper")
    cluster.merge(first)
    if "empty" in sys.argv:
        cluster.merge(second)
    else:
        cluster.must("branch", "rebase", second)
    if not CONTROL:
        cluster.must("merge", "revert", first)
    if "empty" not in sys.argv:
        cluster.merge(second)
    code, answer = cluster.cli("record-migrations", second)
    listed = cluster.sql("production", "SELECT name FROM sequelizemeta WHERE name = 'tax'")
    column = cluster.sql("production", "SELECT 1 FROM information_schema.columns WHERE column_name = 'tax'")
    if listed and not column:
        raise Bug(f"production lists tax and lacks the column; record-migrations exited {code}: {answer}")


run(or_a_new_branch(main))
