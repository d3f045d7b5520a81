"""A branch that tries and undoes an Alembic revision between another's merge of it and its recording erases that record.

Trigger: `tax` is merged. An older branch then upgrades to tax, downgrades, and upgrades to its sibling `memo`. Both are recorded.
Right: production, which has the column tax, still lists tax. In the control the branch does that before the merge, and is refused.
Since 0.6.0 it is also right to be told to run the migration on a new branch.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from stacks import or_a_new_branch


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
    code, answer = cluster.cli("merge", "request", "memo")
    expect((code, "shares migrations" in str(answer)), (3, True), f"the request's exit code and reason in {answer}")
    code, _ = cluster.cli("record-migrations", "memo")
    listed = cluster.sql("production", "SELECT tax FROM invoices", "SELECT version_num FROM alembic_version")
    expect(("tax",) in listed, True, f"after exit {code}, whether production's heads {listed} include tax")


run(or_a_new_branch(main))
