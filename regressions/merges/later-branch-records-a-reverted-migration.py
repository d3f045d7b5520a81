"""Promise: production's history lists no migration that production lacks; a revert makes a recording refuse.

Trigger: a migration that widens a column is merged, and not yet recorded. A branch is made, and its tool runs that
migration again, which changes nothing, and a later one. The merge is reverted. The branch is rebased, merged and recorded.
Right: the recording is refused, or leaves the reverted migration out. In the control nothing is reverted.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run

WIDEN = ("ALTER TABLE invoices ALTER cents TYPE bigint", "INSERT INTO schema_migrations VALUES ('widen')")
NOTES = ("CREATE TABLE notes (id int PRIMARY KEY)", "INSERT INTO schema_migrations VALUES ('notes')")


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "CREATE TABLE invoices (id int PRIMARY KEY, cents int)",
        "INSERT INTO invoices VALUES (1, 1)",
    )
    cluster.branch("widen", *WIDEN)
    cluster.merge("widen")
    listed = cluster.sql("production", "SELECT version FROM schema_migrations")
    cluster.branch("notes", *(() if listed else WIDEN), *NOTES)
    if not CONTROL:
        cluster.must("merge", "revert", "widen")
    cluster.must("branch", "rebase", "notes")
    cluster.merge("notes")
    cluster.cli("record-migrations", "notes")
    listed = ("widen",) in cluster.sql("production", "SELECT version FROM schema_migrations")
    widened = cluster.sql("production", "SELECT pg_typeof(cents)::text FROM invoices") == [("bigint",)]
    expect(listed, widened, "whether production lists the widening as run")


run(main)
