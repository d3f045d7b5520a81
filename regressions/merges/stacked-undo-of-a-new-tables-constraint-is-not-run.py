"""Production has what the migrations that it lists did, or a command refuses.

Trigger: migration 1 creates a table with a check and a unique key, and an index on an old column. A stacked branch runs
it, and migration 2, which drops all three and renames that column. In the control it is created after the lower's merge.
Right: production has none of the three, or the upper branch is refused.

Status: fixed
"""
from lib import CONTROL, expect, run
from stacks import Stack

MIGRATIONS = {
    1: "CREATE TABLE n (id int PRIMARY KEY, v int CONSTRAINT positive CHECK (v > 0), CONSTRAINT once UNIQUE (id, v)); CREATE INDEX by_a ON t (a)",
    2: "ALTER TABLE n DROP CONSTRAINT positive, DROP CONSTRAINT once; DROP INDEX by_a; ALTER TABLE t RENAME a TO b",
}


def main():
    stack = Stack(MIGRATIONS)
    stack.migrate("lower", 1)
    if not CONTROL:
        stack.migrate("upper", 1, 2)
    assert stack.release("lower")
    if CONTROL:
        stack.migrate("upper", 1, 2)
    if stack.release("upper"):
        left = stack.cluster.sql(
            "production",
            "SELECT conname::text FROM pg_constraint WHERE conname IN ('positive', 'once') UNION ALL"
            " SELECT indexname::text FROM pg_indexes WHERE indexname = 'by_a' ORDER BY 1",
        )
        expect(left, [], "what production has of the objects that migration 2 dropped")


run(main)
