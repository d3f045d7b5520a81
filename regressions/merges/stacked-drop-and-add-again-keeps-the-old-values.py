"""Production has what the migrations that it lists did, or a command refuses.

Trigger: migration 1 adds a column and a table. A stacked branch runs it, and migration 2, which drops both and makes
them again, to empty them. The application writes both between the two merges. In the control the upper branch is
created after the lower has merged. Right: both are empty afterwards, or the upper branch is refused.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

MIGRATIONS = {
    1: "ALTER TABLE t ADD token int; CREATE TABLE n (id int PRIMARY KEY)",
    2: "ALTER TABLE t DROP token; ALTER TABLE t ADD token int; DROP TABLE n; CREATE TABLE n (id int PRIMARY KEY); ALTER TABLE t ADD note text",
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
    cluster.sql("production", "UPDATE t SET token = 7", "INSERT INTO n VALUES (1)")
    if CONTROL:
        migrate("upper", 1, 2)
    if release("upper"):
        got = cluster.sql("production", "SELECT token, (SELECT count(*) FROM n) FROM t")
        expect(got, [(None, 0)], "the column's value, and the table's rows")


run(main)
