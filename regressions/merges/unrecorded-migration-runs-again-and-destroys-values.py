"""A migration that is merged, and not yet recorded, must not merge a second time and destroy production's values.

Trigger: between `merge apply` and `record-migrations`, a second branch gets the merged schema and runs its tool.
  rebase  an older branch is rebased; the migration drops a column and adds it again (the default)
  table   a new branch is created; the migration drops a table and creates it again
  names   a new branch is created; the migration exchanges the names of two columns
  unasked an idle older branch is rebased by the product itself, because the migration also shortens a varchar
The control records the first merge at once. Right: a refusal, or production keeps what was written after the first merge.

Status: fixed, checked
"""
import sys

from lib import CONTROL, Cluster, expect, rows, run, until

KIND = next((word for word in sys.argv[1:] if word != "control"), "rebase")
AGAIN = ["ALTER TABLE invoices DROP a", "ALTER TABLE invoices ADD a int"]
FIRST = {
    "rebase": AGAIN,
    "table": ["DROP TABLE invoices", "CREATE TABLE invoices (id int PRIMARY KEY, a int, b int)"],
    "names": [f"ALTER TABLE invoices RENAME {old} TO {new}" for old, new in ("at", "ba", "tb")],
    "unasked": AGAIN + ["ALTER TABLE invoices ALTER note TYPE varchar(10)"],
}[KIND]
SECOND = ["ALTER TABLE clients ADD x int"]


def migrate(cluster, branch, *migrations):
    """What a migration tool does."""
    connection = cluster.connect(branch)
    done = rows(connection, "SET anabranch.migration = on", "SELECT version FROM schema_migrations")
    for number, statements in enumerate(migrations, 1):
        if (str(number),) not in done:
            rows(connection, "BEGIN", *statements, f"INSERT INTO schema_migrations VALUES ('{number}')", "COMMIT")


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version varchar PRIMARY KEY)",
        "CREATE TABLE invoices (id int PRIMARY KEY, a int, b int, note varchar(20))",
        "CREATE TABLE clients (id int PRIMARY KEY)",
    )
    if KIND in ("rebase", "unasked"):
        cluster.branch("second")
    cluster.branch("first")
    migrate(cluster, "first", FIRST)
    for step in ("request", "approve", "apply"):
        cluster.must("merge", step, "first")
    cluster.sql("production", "INSERT INTO invoices (id, a, b) VALUES (1, 7, 8)")
    if CONTROL:
        cluster.must("record-migrations", "first")
    if KIND == "unasked":
        until(lambda: cluster.must("branch", "status", "second").get("rebased"), 60, "no rebase")
    else:
        cluster.must("branch", "rebase" if KIND == "rebase" else "create", "second")
    cluster.must("branch", "wait", "second")
    migrate(cluster, "second", FIRST, SECOND)
    cluster.must("record-migrations", "first")
    print("warnings:", cluster.cli("diff", "second")[1]["warnings"])
    for step in ("request", "approve", "apply"):
        code, answer = cluster.cli("merge", step, "second")
        if code:
            print(f"merge {step} exited {code}: {answer}")
            break
    expect(cluster.sql("production", "SELECT id, a, b FROM invoices"), [(1, 7, 8)], "production's row")


run(main)
