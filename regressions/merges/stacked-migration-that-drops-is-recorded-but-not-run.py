"""After a merge and `record-migrations`, production has what every migration that it lists as run did, or a command
refuses. Stacked branches are a tested use.

Migration 1 adds a column, a default and an index. A stacked branch runs 1, and a 2 that drops them. The first
branch merges, and then the second. Every command exits 0 and production lists 2, but it keeps all three.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

FIRST = "ALTER TABLE t ADD code int, ALTER v SET DEFAULT 3; CREATE INDEX once ON t (v)"
SECOND = "DROP INDEX once; ALTER TABLE t DROP code, ALTER v DROP DEFAULT, ADD note text"


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "CREATE TABLE t (account int, id int, v int, PRIMARY KEY (account, id))",
        "INSERT INTO t VALUES (1, 1, 1)",
    )

    def migrate(branch, *migrations):
        listed = [f"{sql}; INSERT INTO schema_migrations VALUES ('{n}')" for n, sql in migrations]
        cluster.branch(branch, "SET anabranch.migration = on", *listed)

    def release(branch):
        for step in ["merge", "request"], ["merge", "approve"], ["merge", "apply"], ["record-migrations"]:
            code, answer = cluster.cli(*step, branch)
            if code == 3:
                return False
            assert code == 0, answer
        return True

    migrate("lower", (1, FIRST))
    if not CONTROL:
        migrate("upper", (1, FIRST), (2, SECOND))
    assert release("lower")
    if CONTROL:
        migrate("upper", (2, SECOND))
    if release("upper"):
        expect(cluster.sql("production", "SELECT * FROM schema_migrations ORDER BY 1"), [("1",), ("2",)], "history")
        left = cluster.sql(
            "production",
            "SELECT indexname FROM pg_indexes WHERE indexname = 'once' UNION ALL"
            " SELECT column_name FROM information_schema.columns WHERE table_name = 't' AND column_name = 'code'",
        )
        expect(left, [], "what production still has of the objects that migration 2 dropped")


run(main)
