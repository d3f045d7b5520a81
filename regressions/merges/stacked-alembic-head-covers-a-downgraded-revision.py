"""Promise: production's history lists no migration that production lacks; one that undoes another's record is refused.

Trigger: `memo` is stacked on Alembic's revision `tax`. `tax` is merged and recorded, and `memo` is rebased. A third branch
downgrades `tax`, and is merged and recorded. `memo` is rebased again, merged and recorded.
Right: that is refused, since the head `memo` says that `tax` has run. In the control `tax` is not downgraded.
Since 0.6.0 the later branch is told to run its migration on a new branch, in the control too.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run
from stacks import expect_refusal


def stamp(old, new):
    return f"UPDATE alembic_version SET version_num = '{new}' WHERE version_num = '{old}'"


def upgrade(old, new):
    return (f"ALTER TABLE invoices ADD {new} int", stamp(old, new))


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE alembic_version (version_num varchar(32) PRIMARY KEY)",
        "INSERT INTO alembic_version VALUES ('base')",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
    )

    cluster.branch("memo", *upgrade("base", "tax"), *upgrade("tax", "memo"))
    cluster.branch("tax", *upgrade("base", "tax"))
    cluster.merge("tax")
    expect_refusal(cluster, "memo", "moved the version in alembic_version")
    if not CONTROL:
        cluster.branch("undo", "ALTER TABLE invoices DROP tax", stamp("tax", "base"))
        cluster.merge("undo")
        expect_refusal(cluster, "memo", "moved the version in alembic_version")
    listed = cluster.sql("production", "SELECT * FROM alembic_version") != [("base",)]
    present = bool(cluster.sql("production", "SELECT 1 FROM information_schema.columns WHERE column_name = 'tax'"))
    expect(listed, present, "whether production's head says that tax has run")


run(main)
