"""Promise: record-migrations adds a branch's migrations to production's history, and "branches that ran side by side can
all be recorded". It must not delete rows that were never deleted on the branch.

Trigger: production has no history table yet, so the tool creates one on each of two branches. The first is merged and recorded.
The second has a test row that breaks the first one's new check, so its merge "completes with a warning, and the branch keeps its
schema". Its history table is then still its own, and is not fed from production's. Its migrations are recorded.
Right: production lists both migrations, or record-migrations refuses. The control leaves the test row out.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


HISTORY = "CREATE TABLE knex_migrations (id serial PRIMARY KEY, name varchar(255))"


def main():
    cluster = Cluster()
    cluster.sql(
        "production", "CREATE TABLE invoices (id int PRIMARY KEY, total int)", "INSERT INTO invoices VALUES (1, 100)"
    )
    cluster.branch(
        "pr-1",
        HISTORY,
        "ALTER TABLE invoices ADD CHECK (total > 0)",
        "INSERT INTO knex_migrations (name) VALUES ('001_positive_totals')",
    )
    cluster.branch(
        "pr-2",
        HISTORY,
        "CREATE TABLE notes (id int PRIMARY KEY)",
        "INSERT INTO knex_migrations (name) VALUES ('002_notes')",
    )
    if not CONTROL:
        cluster.sql("pr-2", "INSERT INTO invoices VALUES (2, 0)")

    cluster.merge("pr-1")
    cluster.must("record-migrations", "pr-1")
    cluster.merge("pr-2")
    code, answer = cluster.cli("record-migrations", "pr-2")

    history = [name for name, in cluster.sql("production", "SELECT name FROM knex_migrations ORDER BY name")]
    expect(
        history,
        ["001_positive_totals"] + ["002_notes"] * (code == 0),
        f"production's history, after record-migrations exited {code} with {answer.get('statements')}",
    )


run(main)
