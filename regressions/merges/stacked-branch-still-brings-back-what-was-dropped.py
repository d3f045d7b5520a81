"""Production has what the migrations that it lists did, or a command refuses.

Trigger: migration 1 adds a column, and creates a table with a check. The upper branch runs 1, and 2, which sets the
column NOT NULL. The lower merges 1, and a hotfix, 3, drops the column and the check. The upper branch then merges.
Right: both stay dropped, or the upper branch is refused. In the control it is created after the lower has merged.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

MIGRATIONS = {
    1: "ALTER TABLE t ADD code int DEFAULT 4; CREATE TABLE n (id int PRIMARY KEY, v int CONSTRAINT positive CHECK (v > 0))",
    2: "ALTER TABLE t ALTER code SET NOT NULL",
    3: "ALTER TABLE t DROP code; ALTER TABLE n DROP CONSTRAINT positive",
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
    migrate("hotfix", 3)
    assert release("hotfix")
    release("upper")
    back = cluster.sql(
        "production",
        "SELECT conname::text FROM pg_constraint WHERE conname = 'positive' UNION ALL"
        " SELECT column_name::text FROM information_schema.columns WHERE column_name = 'code' ORDER BY 1",
    )
    expect(back, [], "what production has again of the objects that migration 3 dropped")


run(main)
