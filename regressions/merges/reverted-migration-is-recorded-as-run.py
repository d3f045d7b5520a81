"""Promise: record-migrations does not record a migration whose merge was reverted.

Trigger: the steps of docs/reverting.md. A migration is merged, recorded and reverted, its row is deleted from production's
history, and the branch is rebased. The tool then runs on the branch again, with one more migration, which is merged and recorded.
Right: production's history lists a migration only if its schema has it; or record-migrations refuses.
The control leaves the revert out. `migrate` does what Knex, Django, Sequelize and the others do.

Status: fixed
"""

from lib import Bug, CONTROL, Cluster, run


MIGRATIONS = {"002_tax": "ALTER TABLE invoices ADD tax int", "003_note": "ALTER TABLE invoices ADD note text"}


def migrate(cluster, *names):
    done = [name for name, in cluster.sql("release", "SELECT name FROM knex_migrations")]
    for name in names:
        if name not in done:
            cluster.sql(
                "release", f"BEGIN; {MIGRATIONS[name]}; INSERT INTO knex_migrations (name) VALUES ('{name}'); COMMIT"
            )


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE knex_migrations (id serial PRIMARY KEY, name text)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
        "INSERT INTO invoices VALUES (1)",
    )
    cluster.branch("release")
    migrate(cluster, "002_tax")
    cluster.merge("release")
    cluster.must("record-migrations", "release")

    if not CONTROL:
        cluster.must("merge", "revert", "release")
        cluster.sql("production", "DELETE FROM knex_migrations WHERE name = '002_tax'")
        cluster.must("branch", "rebase", "release")
    cluster.must("branch", "wait", "release")

    migrate(cluster, "002_tax", "003_note")
    cluster.merge("release")
    code, _ = cluster.cli("record-migrations", "release")

    history = [name for name, in cluster.sql("production", "SELECT name FROM knex_migrations ORDER BY 1")]
    columns = [
        name
        for name, in cluster.sql(
            "production", "SELECT column_name FROM information_schema.columns WHERE table_name = 'invoices' ORDER BY 1"
        )
    ]
    if "002_tax" in history and "tax" not in columns:
        raise Bug(
            f"record-migrations exited {code}; production's history lists {history}, but its table has only {columns}"
        )


run(main)
