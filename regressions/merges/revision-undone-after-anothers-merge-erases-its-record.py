"""A branch that tries and undoes an Alembic revision between another's merge of it and its recording erases that record.

Trigger: `tax` is merged. An older branch then upgrades to tax, downgrades, and upgrades to its sibling `memo`. Both are recorded.
Right: production, which has the column tax, still lists tax. In the control the branch does that before the merge, and is refused.
Since 0.6.0 the later branch is told to run its migration on a new branch, in the control too.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from stacks import expect_refusal


def stamp(old, new):
    return f"UPDATE alembic_version SET version_num = '{new}' WHERE version_num = '{old}'"


def upgrade(name):
    return (f"ALTER TABLE invoices ADD {name} int", stamp("base", name))


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE alembic_version (version_num varchar(32) PRIMARY KEY)",
        "INSERT INTO alembic_version VALUES ('base')",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
    )
    work = (*upgrade("tax"), "ALTER TABLE invoices DROP tax", stamp("tax", "base"), *upgrade("memo"))
    cluster.branch("memo", *(work if CONTROL else ()))
    cluster.branch("tax", *upgrade("tax"))
    cluster.merge("tax")
    if not CONTROL:
        cluster.sql("memo", *work)
    cluster.must("record-migrations", "tax")
    expect_refusal(cluster, "memo", "moved the version in alembic_version")
    code, _ = cluster.cli("record-migrations", "memo")
    listed = cluster.sql("production", "SELECT tax FROM invoices", "SELECT version_num FROM alembic_version")
    expect((code, listed), (3, [("tax",)]), "the recording's exit code, and production's heads")


run(main)
