"""Promise: a recording is refused if a reset has discarded the history of a merged migration.

Trigger: `tax` is merged, and not yet recorded. The branch runs `memo`, whose merge is requested and cancelled, and rolls
it back. Then it is reset and recorded.
Right: production lists `tax`, or the recording is refused. In the control no second merge is requested.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def migration(name):
    return (f"ALTER TABLE invoices ADD {name} int", f"INSERT INTO schema_migrations VALUES ('{name}')")


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
    )
    cluster.branch("work", *migration("tax"))
    cluster.merge("work")
    cluster.sql("work", *migration("memo"))
    if not CONTROL:
        cluster.must("merge", "request", "work")
        cluster.must("merge", "cancel", "work")
    cluster.sql("work", "ALTER TABLE invoices DROP memo", "DELETE FROM schema_migrations WHERE version = 'memo'")
    cluster.must("branch", "reset", "work")
    if cluster.cli("record-migrations", "work")[0] != 3:
        expect(cluster.sql("production", "SELECT * FROM schema_migrations"), [("tax",)], "production's history")


run(main)
