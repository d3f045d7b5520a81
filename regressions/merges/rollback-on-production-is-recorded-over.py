"""`record-migrations` takes golang-migrate past a version that was rolled back on production, so the tool skips it for good.

Trigger: version 2 made a table. A branch runs 3. The tool rolls 2 back on production, which takes that DDL since the table is empty.
Right: the recording exits 3, as it does after a rollback through a branch. In the control nothing is rolled back.
Since 0.6.0 it is also right to be told to run the migration on a new branch.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from stacks import or_a_new_branch


def version(number):
    return f"TRUNCATE schema_migrations; INSERT INTO schema_migrations VALUES ({number}, false)"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version bigint PRIMARY KEY, dirty boolean NOT NULL)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
        "CREATE TABLE taxes (id int PRIMARY KEY)",
        version(2),
    )
    cluster.branch("memo", "ALTER TABLE invoices ADD memo int", version(3))
    if not CONTROL:
        cluster.sql("production", "DROP TABLE taxes", version(1))
    cluster.merge("memo")
    code, _ = cluster.cli("record-migrations", "memo")
    [(listed,)] = cluster.sql("production", "SELECT version FROM schema_migrations")
    has_table = bool(cluster.sql("production", "SELECT 1 FROM pg_tables WHERE tablename = 'taxes'"))
    expect(
        has_table,
        listed >= 2,
        f"after exit {code} production is at version {listed}; whether it has the table of version 2",
    )


run(or_a_new_branch(main))
