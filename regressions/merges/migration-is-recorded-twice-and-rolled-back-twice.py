"""Promise: record-migrations lists a migration once, as the merge runs a shared edit once.

Trigger: two stacked pull requests. The first has 002_cents (price * 100), the second has 002_cents and 003_note. Both are
merged and recorded. A third branch rolls the last batch back, and is merged.
Right: the history names 002_cents once, and the rollback gives the old price back. The control leaves the first branch out.
`latest` and `rollback` do what `knex migrate:latest` and `knex migrate:rollback` do.
Since 0.6.0 the branch is told to run its migration on a new branch. The control merges.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run
from stacks import expect_refusal


CENTS = "ALTER TABLE prices ALTER price TYPE bigint USING price "
MIGRATIONS = {
    "002_cents": (CENTS + "* 100", CENTS + "/ 100"),
    "003_note": ("ALTER TABLE prices ADD note text", "ALTER TABLE prices DROP note"),
}


def latest(cluster, branch, *names):
    cluster.branch(branch)
    for name in names:
        cluster.sql(
            branch,
            MIGRATIONS[name][0],
            f"INSERT INTO knex_migrations (name, batch, migration_time) VALUES ('{name}', 2, now())",
        )


def rollback(cluster, branch):
    cluster.branch(branch)
    cluster.must("branch", "wait", branch)
    for (name,) in cluster.sql(branch, "SELECT name FROM knex_migrations WHERE batch > 0 ORDER BY id DESC"):
        cluster.sql(branch, MIGRATIONS[name][1], f"DELETE FROM knex_migrations WHERE name = '{name}'")


def ship(cluster, branch):
    cluster.merge(branch)
    cluster.must("record-migrations", branch)


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE prices (id int PRIMARY KEY, price bigint)",
        "INSERT INTO prices VALUES (1, 250)",
        "CREATE TABLE knex_migrations (id serial PRIMARY KEY, name varchar(255), batch int, migration_time timestamptz)",
    )
    latest(cluster, "pr-2", "002_cents", "003_note")
    if not CONTROL:
        latest(cluster, "pr-1", "002_cents")
        ship(cluster, "pr-1")
        expect_refusal(cluster, "pr-2", "run or undone migration 002_cents")
        latest(cluster, "pr-2-again", "003_note")
    ship(cluster, "pr-2" if CONTROL else "pr-2-again")
    expect(cluster.sql("production", "SELECT price FROM prices"), [(25000,)], "the price in cents")
    history = [name for name, in cluster.sql("production", "SELECT name FROM knex_migrations ORDER BY id")]
    rollback(cluster, "pr-3")
    ship(cluster, "pr-3")
    expect(
        (history, cluster.sql("production", "SELECT price FROM prices")[0][0]),
        (["002_cents", "003_note"], 250),
        "production's history, and its price after the rollback",
    )


run(main)
