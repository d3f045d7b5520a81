"""Production has what the migrations that it lists did, or a command refuses.

Trigger: migration 1 adds a column, and creates a table with a check. The upper branch runs 1, and 2, which sets the
column NOT NULL. The lower merges 1, and a hotfix, 3, drops the column and the check. The upper branch then merges.
Right: both stay dropped, or the upper branch is refused. In the control it is created after the lower has merged.

Status: fixed
"""
from lib import CONTROL, expect, run
from stacks import Stack

MIGRATIONS = {
    1: "ALTER TABLE t ADD code int DEFAULT 4; CREATE TABLE n (id int PRIMARY KEY, v int CONSTRAINT positive CHECK (v > 0))",
    2: "ALTER TABLE t ALTER code SET NOT NULL",
    3: "ALTER TABLE t DROP code; ALTER TABLE n DROP CONSTRAINT positive",
}


def main():
    stack = Stack(MIGRATIONS)
    stack.migrate("lower", 1)
    if not CONTROL:
        stack.migrate("upper", 1, 2)
    assert stack.release("lower")
    if CONTROL:
        stack.migrate("upper", 1, 2)
    stack.migrate("hotfix", 3)
    assert stack.release("hotfix")
    stack.release("upper")
    back = stack.cluster.sql(
        "production",
        "SELECT conname::text FROM pg_constraint WHERE conname = 'positive' UNION ALL"
        " SELECT column_name::text FROM information_schema.columns WHERE column_name = 'code' ORDER BY 1",
    )
    expect(back, [], "what production has again of the objects that migration 3 dropped")


run(main)
