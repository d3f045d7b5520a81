"""`record-migrations` takes golang-migrate past a version that was rolled back on production, so the tool skips it for good.

Trigger: version 2 made a table. A branch runs 3. The tool rolls 2 back on production, which takes that DDL since the table is empty.
Right: the recording exits 3, as it does after a rollback through a branch. In the control nothing is rolled back.
Since 0.6.0 the branch is told to run its migration on a new branch. The control merges.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from stacks import expect_refusal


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
        expect_refusal(cluster, "memo", "moved the version in schema_migrations")
    else:
        cluster.merge("memo")
    [(listed,)] = cluster.sql("production", "SELECT version FROM schema_migrations")
    has_table = bool(cluster.sql("production", "SELECT 1 FROM pg_tables WHERE tablename = 'taxes'"))
    expect((listed, has_table), (3, True) if CONTROL else (1, False), "the version, and the table of version 2")


run(main)
