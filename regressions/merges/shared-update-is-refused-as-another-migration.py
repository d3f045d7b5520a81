"""A migration that two branches share runs once, and both merge. On 0.4.0 they did.

Trigger: both branches run migration 1, an UPDATE, and each has one more of its own on something else. The control leaves
the lower's out. Right: the second branch merges too, and the UPDATE has run once.

Status: open, unchecked
"""
from lib import CONTROL, Cluster, expect, run

MIGRATIONS = {
    1: "UPDATE t SET a = a * 100",
    2: "ALTER TABLE t ADD note text",
    3: "CREATE TABLE n (id int PRIMARY KEY)",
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
    expect(release("upper"), True, "whether the second branch merged")
    expect(cluster.sql("production", "SELECT a, note FROM t"), [(1000, None)], "the row")


run(main)
