"""Promise: once merged and recorded nothing is pending; a history that undoes another branch's record is refused.

Trigger: a branch upgrades to Alembic's revision `tax`, downgrades, and upgrades to `memo`, a sibling of `tax`.
Another branch's `tax` is merged and recorded. Then `memo` is merged and recorded.
Right: production, which has the column `tax`, still lists `tax`. In the control the branch never tried `tax`, and is refused.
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
    tried = () if CONTROL else (*upgrade("tax"), "ALTER TABLE invoices DROP tax", stamp("tax", "base"))
    cluster.branch("memo", *tried, *upgrade("memo"))
    cluster.branch("tax", *upgrade("tax"))
    cluster.merge("tax")
    cluster.must("record-migrations", "tax")
    expect_refusal(cluster, "memo", "moved the version in alembic_version")
    cluster.cli("record-migrations", "memo")
    cluster.sql("production", "SELECT tax FROM invoices")
    expect(cluster.sql("production", "SELECT version_num FROM alembic_version"), [("tax",)], "production's heads")


run(main)
