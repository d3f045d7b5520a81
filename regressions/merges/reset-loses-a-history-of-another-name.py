"""Promise: a recording is refused if a reset has discarded the branch's history. Any table can be given with --table.

Trigger: the history table has a name of its own, as Flyway's `table` or Knex's `tableName` gives. A branch runs a
migration, and is reset, merged, and recorded with --table.
Right: production lists the migration, or the recording is refused. In the control the table has a usual name.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run

TABLE = "schema_migrations" if CONTROL else "billing_migrations"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", f"CREATE TABLE {TABLE} (version text PRIMARY KEY)")
    cluster.branch("tax", "CREATE TABLE taxes (id int PRIMARY KEY)", f"INSERT INTO {TABLE} VALUES ('tax')")
    cluster.must("branch", "reset", "tax")
    cluster.merge("tax")
    if cluster.cli("record-migrations", "tax", "--table", TABLE)[0] != 3:
        expect(cluster.sql("production", f"SELECT * FROM {TABLE}"), [("tax",)], "production's history")


run(main)
