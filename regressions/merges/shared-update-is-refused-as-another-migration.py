"""A migration that two branches share runs once, and the later ones merge from a new branch.

Trigger: both branches run migration 1, an UPDATE, and each has one more of its own on something else. The control leaves
the lower's out. Right: the second is told to use a new branch, which merges, and the UPDATE has run once.

Status: fixed
"""
from lib import CONTROL, expect, run
from stacks import Stack

MIGRATIONS = {
    1: "UPDATE t SET a = a * 100",
    2: "ALTER TABLE t ADD note text",
    3: "CREATE TABLE n (id int PRIMARY KEY)",
}


def main():
    stack = Stack(MIGRATIONS)
    stack.migrate("lower", *([1] if CONTROL else [1, 3])), stack.migrate("upper", 1, 2)
    assert stack.release("lower")
    code, answer = stack.cluster.cli("merge", "request", "upper")
    expect((code, "run it on a new branch" in str(answer)), (3, True), f"the refusal, {answer}")
    stack.migrate("anew", 1, 2)
    expect(stack.release("anew"), True, "whether the new branch merged")
    expect(stack.cluster.sql("production", "SELECT a, note FROM t"), [(1000, None)], "the row")


run(main)
