"""A migration that stacked branches share runs once. Production has what the migrations that it lists did, or a command
refuses.

Migration 1 adds a unique index and a column. The upper branch runs 1 and 2. The lower branch merges 1, and a hotfix,
migration 3, drops both again. The upper branch then merges, and runs 1 a second time: production lists 3, but has the
index and the column, and refuses rows again. In the control the upper branch is rebased before the hotfix.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

LISTED = "; INSERT INTO schema_migrations VALUES ('%d')"
FIRST = "ALTER TABLE t ADD code int; CREATE UNIQUE INDEX once ON t (account, v)" + LISTED % 1
SECOND = "ALTER TABLE t ADD note text" + LISTED % 2
HOTFIX = "DROP INDEX once; ALTER TABLE t DROP code" + LISTED % 3


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "CREATE TABLE t (account int, id int, v int, PRIMARY KEY (account, id))",
        "INSERT INTO t VALUES (1, 1, 1)",
    )

    def migrate(branch, *migrations):
        cluster.branch(branch, "SET anabranch.migration = on", *migrations)

    def release(branch):
        for step in ["merge", "request"], ["merge", "approve"], ["merge", "apply"], ["record-migrations"]:
            code, answer = cluster.cli(*step, branch)
            if code == 3:
                return False
            assert code == 0, answer
        return True

    migrate("lower", FIRST), migrate("upper", FIRST, SECOND)
    assert release("lower")
    if CONTROL:
        cluster.must("branch", "rebase", "upper")
    migrate("hotfix", HOTFIX)
    assert release("hotfix")
    print("the upper branch", "is merged and recorded" if release("upper") else "is refused")
    back = cluster.sql(
        "production",
        "SELECT indexname FROM pg_indexes WHERE indexname = 'once' UNION ALL"
        " SELECT column_name FROM information_schema.columns WHERE table_name = 't' AND column_name = 'code'",
    )
    expect(back, [], "what production has again of the objects that migration 3 dropped")


run(main)
