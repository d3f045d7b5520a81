"""Promise: stacked branches can all be recorded, repeatably, and what production has undone is not listed again.

Trigger: two stacked branches each run the changeset `tax`, so their rows have different `deployment_id`s, as Liquibase gives.
1. Both are merged and recorded. The first is recorded again. Right: that succeeds.
2. A third branch rolls `tax` back in production. A fourth, stacked like the second, is then merged and recorded.
   Right: that is refused, or leaves `tax` out.
In the control all rows have one `deployment_id`.
Since 0.6.0 the later branch is told to run its migration on a new branch, in the control too.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run
from stacks import expect_refusal


def changeset(name, deployment):
    return (
        f"ALTER TABLE invoices ADD {name} int",
        f"INSERT INTO databasechangelog VALUES ('{name}', 'me', 'log.sql', now(), '{1 if CONTROL else deployment}')",
    )


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE databasechangelog (id text, author text, filename text, dateexecuted timestamp, deployment_id text)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
    )
    cluster.branch("tax", *changeset("tax", 1))
    cluster.branch("memo", *changeset("tax", 2), *changeset("memo", 2))
    cluster.branch("due", *changeset("tax", 3), *changeset("due", 3))
    cluster.merge("tax")
    expect_refusal(cluster, "memo", "run or undone migration tax")
    expect_refusal(cluster, "due", "run or undone migration tax")
    again = cluster.cli("record-migrations", "tax")[0]
    cluster.branch("undo", "ALTER TABLE invoices DROP tax", "DELETE FROM databasechangelog WHERE id = 'tax'")
    cluster.merge("undo")
    listed = cluster.sql("production", "SELECT id FROM databasechangelog WHERE id = 'tax'")
    column = cluster.sql("production", "SELECT 1 FROM information_schema.columns WHERE column_name = 'tax'")
    expect((again, listed, column), (0, [], []), "the repeated recording's exit code, and tax's row and column")


run(main)
