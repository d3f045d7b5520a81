"""Production has what the migrations that it lists did, or a command refuses.

Trigger: migration 1 creates a table with a check and a unique key, and an index on an old column. A stacked branch runs
it, and migration 2, which drops all three and renames that column. In the control it is created after the lower's merge.
Right: production has none of the three, or the upper branch is refused.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

MIGRATIONS = {
    1: "CREATE TABLE n (id int PRIMARY KEY, v int CONSTRAINT positive CHECK (v > 0), CONSTRAINT once UNIQUE (id, v)); CREATE INDEX by_a ON t (a)",
    2: "ALTER TABLE n DROP CONSTRAINT positive, DROP CONSTRAINT once; DROP INDEX by_a; ALTER TABLE t RENAME a TO b",
}


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "CREATE TABLE t (id int PRIMARY KEY, a int)",
        "INSERT INTO t VALUES (1, 10)",
    )

    def migrate(branch, *versions):
        """Runs, on a new branch, those that production does not list."""
        listed = cluster.sql("production", "SELECT version::int FROM schema_migrations")
        due = [f"{MIGRATIONS[v]}; INSERT INTO schema_migrations VALUES ('{v}')" for v in versions if (v,) not in listed]
        cluster.branch(branch, "SET anabranch.migration = on", *due)

    def release(branch):
        for step in ["merge", "request"], ["merge", "approve"], ["merge", "apply"], ["record-migrations"]:
            code, answer = cluster.cli(*step, branch)
            if code == 3:
                return print("refused:", answer)
            assert code == 0, answer
        return True

    migrate("lower", 1)
    if not CONTROL:
        migrate("upper", 1, 2)
    assert release("lower")
    if CONTROL:
        migrate("upper", 1, 2)
    if release("upper"):
        left = cluster.sql(
            "production",
            "SELECT conname::text FROM pg_constraint WHERE conname IN ('positive', 'once') UNION ALL"
            " SELECT indexname::text FROM pg_indexes WHERE indexname = 'by_a' ORDER BY 1",
        )
        expect(left, [], "what production has of the objects that migration 2 dropped")


run(main)
