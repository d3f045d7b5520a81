"""Production has what the migrations that it lists did, or a command refuses.

Trigger: migration 1 adds a column and a table. A stacked branch runs it, and migration 2, which drops both and makes
them again, to empty them. The application writes both between the two merges. In the control the upper branch is
created after the lower has merged. Right: both are empty afterwards, or the upper branch is refused.

Status: fixed
"""
from lib import CONTROL, expect, run
from stacks import Stack

MIGRATIONS = {
    1: "ALTER TABLE t ADD token int; CREATE TABLE n (id int PRIMARY KEY)",
    2: "ALTER TABLE t DROP token; ALTER TABLE t ADD token int; DROP TABLE n; CREATE TABLE n (id int PRIMARY KEY); ALTER TABLE t ADD note text",
}


def main():
    stack = Stack(MIGRATIONS)
    stack.migrate("lower", 1)
    if not CONTROL:
        stack.migrate("upper", 1, 2)
    assert stack.release("lower")
    stack.cluster.sql("production", "UPDATE t SET token = 7", "INSERT INTO n VALUES (1)")
    if CONTROL:
        stack.migrate("upper", 1, 2)
    if stack.release("upper"):
        got = stack.cluster.sql("production", "SELECT token, (SELECT count(*) FROM n) FROM t")
        expect(got, [(None, 0)], "the column's value, and the table's rows")


run(main)
