"""Promise: after record-migrations, a tool finds its history as if it had run on production, also for branches that ran side by side.

Trigger: Knex (and Laravel, AdonisJS) number each run as max(batch) + 1, and `migrate:rollback` undoes the highest batch. The branch `slow` runs
its migration first, and is merged and recorded after two others.
Right: the highest batch holds `slow` alone. Here it holds another release's migration, so the rollback of the last release drops
that one's column. In the control `slow` runs its migration last.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE knex_migrations (id serial PRIMARY KEY, name varchar(255), batch int, migration_time timestamptz)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
    )

    def migrate(name):
        cluster.branch(name)
        cluster.must("branch", "wait", name)
        cluster.sql(
            name,
            f"ALTER TABLE invoices ADD {name} int",
            "INSERT INTO knex_migrations (name, batch, migration_time)"
            f" SELECT '{name}', coalesce(max(batch), 0) + 1, now() FROM knex_migrations",
        )

    if not CONTROL:
        migrate("slow")
    for name in ("tax", "memo", "slow"):
        if name != "slow" or CONTROL:
            migrate(name)
        cluster.merge(name)
        cluster.must("record-migrations", name)
    last = cluster.sql(
        "production", "SELECT name FROM knex_migrations WHERE batch = (SELECT max(batch) FROM knex_migrations)"
    )
    expect(last, [("slow",)], "what migrate:rollback undoes")


run(main)
