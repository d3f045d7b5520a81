"""Production has what the migrations that it lists did, or a command refuses.

Trigger: two branches share migration 1, which adds a column. The upper also runs 2, which drops it. The lower has one
more migration, 3, on something else, as after a review. The lower merges, then the upper. The control leaves 3 out.
Right: production has no such column, or the upper branch is refused.

Status: fixed
"""
from lib import CONTROL, expect, run
from stacks import Stack

MIGRATIONS = {
    1: "ALTER TABLE t ADD code int",
    2: "ALTER TABLE t DROP code; ALTER TABLE t ADD note text",
    3: "CREATE INDEX by_a ON t (a)",
}


def main():
    stack = Stack(MIGRATIONS)
    stack.migrate("lower", *([1] if CONTROL else [1, 3])), stack.migrate("upper", 1, 2)
    assert stack.release("lower")
    if stack.release("upper"):
        left = stack.cluster.sql(
            "production", "SELECT column_name FROM information_schema.columns WHERE column_name = 'code'"
        )
        expect(left, [], "the column that migration 2 dropped")


run(main)
