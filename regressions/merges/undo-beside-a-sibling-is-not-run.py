"""Production has what the migrations that it lists did, or a command refuses.

Trigger: two branches both run migration 1, which never merges alone. One goes on with 2, and merges. The other goes on
with 3, which drops the column of 1. In the control the first branch runs only 1.
Right: production lacks the column, or the second branch is refused.

Status: open, unchecked
"""
from lib import CONTROL, Cluster, expect, run

MIGRATION = "ALTER TABLE t %s; INSERT INTO schema_migrations VALUES ('%d')"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "CREATE TABLE t (id int PRIMARY KEY)",
    )
    shared = "SET anabranch.migration = on", MIGRATION % ("ADD code int", 1)
    cluster.branch("one", *shared, *(() if CONTROL else (MIGRATION % ("ADD due int", 2),)))
    cluster.branch("other", *shared, MIGRATION % ("DROP code, ADD memo int", 3))
    cluster.merge("one"), cluster.must("record-migrations", "one")
    if cluster.cli("merge", "request", "other")[0] != 3:
        cluster.merge("other"), cluster.must("record-migrations", "other")
        kept = cluster.sql("production", "SELECT 1 FROM information_schema.columns WHERE column_name = 'code'")
        expect(kept, [], "the column that migration 3 dropped")


run(main)
