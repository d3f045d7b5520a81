"""Promise: production's history lists a migration only if its schema has it. record-migrations refuses after a revert that makes it unsure.

Trigger: two stacked branches share the migration `tax`. The first is merged, the second is rebased, and the first is reverted.
The second is then merged, which brings only its own `memo`, and recorded. With the argument `empty`, the upper branch is merged
first, the lower one's merge is empty, the upper one is reverted, and the lower one is recorded.
Right: a refusal, or a history without `tax`. Here it exits 0 and lists `tax`, so no tool will ever add that column. The control does not revert.
Since 0.6.0 the later branch is told to run its migration on a new branch, until the revert.

Status: fixed
"""

import sys

from lib import CONTROL, Cluster, expect, run
from stacks import expect_refusal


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
    expect_refusal(cluster, second, "run or undone migration tax")
    if not CONTROL:
        cluster.must("merge", "revert", first)
        cluster.merge(second)
    listed = cluster.sql("production", "SELECT name FROM sequelizemeta WHERE name = 'tax'")
    column = cluster.sql("production", "SELECT 1 FROM information_schema.columns WHERE column_name = 'tax'")
    expect((listed, column), ([("tax",)], [(1,)]), "tax's row and column")


run(main)
