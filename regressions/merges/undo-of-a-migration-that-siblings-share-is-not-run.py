"""Production has what the migrations that it lists did, or a command refuses.

Trigger: two branches share migration 1, which adds a column. The upper also runs 2, which drops it. The lower has one
more migration, 3, on something else, as after a review. The lower merges, then the upper. The control leaves 3 out.
Right: production has no such column, or the upper branch is refused.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

MIGRATIONS = {
    1: "ALTER TABLE t ADD code int",
    2: "ALTER TABLE t DROP code; ALTER TABLE t ADD note text",
    3: "CREATE INDEX by_a ON t (a)",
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

    migrate("lower", *([1] if CONTROL else [1, 3])), migrate("upper", 1, 2)
    assert release("lower")
    if release("upper"):
        left = cluster.sql(
            "production", "SELECT column_name FROM information_schema.columns WHERE column_name = 'code'"
        )
        expect(left, [], "the column that migration 2 dropped")


run(main)
