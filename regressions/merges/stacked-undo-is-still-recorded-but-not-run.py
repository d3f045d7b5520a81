"""Where a stacked branch's later migration has undone part of a shared one, a command refuses (conflicts.md), or
production has what both migrations did.

The lower branch runs migration 1, the upper one 1 and 2, and they merge in that order. Every command exits 0 and
production lists 2, but keeps what 2 took away, if 2 also changes that column, renames the table, or does nothing else.
In the control the upper branch is created after the lower has merged.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

CASES = {
    "a": (
        "ALTER TABLE a ALTER v SET DEFAULT 3",
        "ALTER TABLE a ALTER v DROP DEFAULT, ALTER v SET NOT NULL",
        "table_name = 'a' AND column_default = '3'",
    ),
    "b": (
        "ALTER TABLE b ADD code int",
        "ALTER TABLE b DROP code; ALTER TABLE b RENAME TO renamed",
        "table_name = 'renamed' AND column_name = 'code'",
    ),
    "c": ("ALTER TABLE c ADD code int", "ALTER TABLE c DROP code", "table_name = 'c' AND column_name = 'code'"),
}


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE schema_migrations (version text PRIMARY KEY)")

    def migrate(branch, *migrations):
        cluster.branch(branch, "SET anabranch.migration = on", *migrations)

    def release(branch):
        for step in ["merge", "request"], ["merge", "approve"], ["merge", "apply"], ["record-migrations"]:
            code, answer = cluster.cli(*step, branch)
            if code == 3:
                return False
            assert code == 0, answer
        return True

    wrong = []
    for case, (first, second, undone) in CASES.items():
        cluster.sql("production", f"CREATE TABLE {case} (id int PRIMARY KEY, v int)")
        first += f"; INSERT INTO schema_migrations VALUES ('{case}1')"
        second += f"; INSERT INTO schema_migrations VALUES ('{case}2')"
        migrate(f"lower-{case}", first)
        if not CONTROL:
            migrate(f"upper-{case}", first, second)
        assert release(f"lower-{case}")
        if CONTROL:
            migrate(f"upper-{case}", second)
        if release(f"upper-{case}"):
            assert cluster.sql("production", f"SELECT 1 FROM schema_migrations WHERE version = '{case}2'")
            if cluster.sql("production", f"SELECT 1 FROM information_schema.columns WHERE {undone}"):
                wrong.append(undone)
        cluster.must("branch", "drop", f"lower-{case}"), cluster.must("branch", "drop", f"upper-{case}")
    expect(wrong, [], "what production keeps though it lists the migration that took it away")


run(main)
