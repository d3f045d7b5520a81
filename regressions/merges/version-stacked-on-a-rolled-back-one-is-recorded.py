"""Promise: production's history lists only migrations that it has; an unsure one is refused.

Trigger: production is at golang-migrate's version 2, and a branch runs 3. Another rolls 2 back, and is merged and recorded.
Then the first is merged and recorded.
Right: it is refused, since version 3 would make the tool skip 2 for good. In the control nothing is rolled back.
Since 0.6.0 the branch is told to run its migration on a new branch. The control merges.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run
from stacks import expect_refusal


def migration(edit, version):
    return (
        f"ALTER TABLE invoices {edit}",
        f"TRUNCATE schema_migrations; INSERT INTO schema_migrations VALUES ({version}, false)",
    )


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version bigint PRIMARY KEY, dirty boolean NOT NULL)",
        "INSERT INTO schema_migrations VALUES (2, false)",
        "CREATE TABLE invoices (id int PRIMARY KEY, tax int)",
    )
    cluster.branch("memo", *migration("ADD memo int", 3))
    if not CONTROL:
        cluster.branch("down", *migration("DROP tax", 1))
        cluster.merge("down")
        cluster.must("record-migrations", "down")
        expect_refusal(cluster, "memo", "moved the version in schema_migrations")
    else:
        cluster.merge("memo")
    code, _ = cluster.cli("record-migrations", "memo")
    version = cluster.sql("production", "SELECT version FROM schema_migrations")
    expect((code, version), (0, [(3,)]) if CONTROL else (3, [(1,)]), "the exit code and production's version")


run(main)
