"""Promise: a migration tool finds on a branch the history that goes with the branch's schema.

Trigger: two branches each give a migration Flyway's next rank. One is merged and recorded, and the other is rebased.
Right: the rebased branch lists both. In the control it has run no migration of its own, and lists the one.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def migration(name):
    return (
        f"ALTER TABLE invoices ADD {name} int",
        f"INSERT INTO flyway_schema_history VALUES (1, '{name}', '{name}.sql')",
    )


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE flyway_schema_history (installed_rank int PRIMARY KEY, version text, script text)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
    )
    cluster.branch("memo", *(() if CONTROL else migration("memo")))
    cluster.branch("tax", *migration("tax"))
    cluster.merge("tax")
    cluster.must("record-migrations", "tax")
    cluster.must("branch", "rebase", "memo")
    cluster.must("branch", "wait", "memo")
    listed = cluster.sql("memo", "SELECT version FROM flyway_schema_history ORDER BY 1")
    expect(listed, [("tax",)] if CONTROL else [("memo",), ("tax",)], "the branch's history")


run(main)
