"""`record-migrations` refuses a history that undoes what another branch has recorded (merging: Migration tools).

Trigger: with golang-migrate, a branch runs versions 2 and 3, and takes 3 back with `down 1`. Another branch runs both,
and is merged and recorded. Then the first is merged and recorded. The statements are the tool's.
Right: production stays at version 3, whose column it has. Instead the command exits 0 and sets it back to 2, so the next
`migrate up` runs 3 a second time. With `control` the first branch never ran 3.
Since 0.6.0 the later branch is told to run its migration on a new branch, in the control too.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run
from stacks import expect_refusal


def step(version, ddl):
    mark = "BEGIN; TRUNCATE schema_migrations; INSERT INTO schema_migrations VALUES (%d, %s); COMMIT"
    return mark % (version, "true"), ddl, mark % (version, "false")


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version bigint PRIMARY KEY, dirty boolean NOT NULL)",
        "INSERT INTO schema_migrations VALUES (1, false)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
    )
    memo, tax = step(2, "ALTER TABLE invoices ADD memo text"), step(3, "ALTER TABLE invoices ADD tax int")
    cluster.branch("memo", *memo, *(() if CONTROL else (*tax, *step(2, "ALTER TABLE invoices DROP tax"))))
    cluster.branch("tax", *memo, *tax)
    cluster.merge("tax")
    cluster.must("record-migrations", "tax")
    expect_refusal(cluster, "memo", "moved the version in schema_migrations")
    cluster.cli("record-migrations", "memo")
    cluster.sql("production", "SELECT tax FROM invoices")
    expect(cluster.sql("production", "SELECT version FROM schema_migrations"), [(3,)], "production's version")


run(main)
