"""Production has what the migrations that it lists did, or a command refuses.

Trigger: migration 1 sets a default. A stacked branch runs it, and migration 2, which drops the default and renames the
table. Both are merged and recorded. In the control the upper branch is created after the lower has merged.
Right: production has no default, or the upper branch is refused.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

MIGRATING = "SET anabranch.migration = on"
FIRST = "ALTER TABLE t ALTER v SET DEFAULT 3; INSERT INTO schema_migrations VALUES ('1')"
SECOND = "ALTER TABLE t ALTER v DROP DEFAULT; ALTER TABLE t RENAME TO u; INSERT INTO schema_migrations VALUES ('2')"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
    )
    cluster.branch("lower", MIGRATING, FIRST)
    if not CONTROL:
        cluster.branch("upper", MIGRATING, FIRST, SECOND)
    cluster.merge("lower"), cluster.must("record-migrations", "lower")
    if CONTROL:
        cluster.branch("upper", MIGRATING, SECOND)
    if cluster.cli("merge", "request", "upper")[0] != 3:
        cluster.merge("upper"), cluster.must("record-migrations", "upper")
        expect(cluster.sql("production", "INSERT INTO u (id) VALUES (1) RETURNING v"), [(None,)], "a new row's v")


run(main)
