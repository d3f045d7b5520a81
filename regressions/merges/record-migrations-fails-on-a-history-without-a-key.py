"""record-migrations gives a syntax error if the history has no primary key, as Alembic's with version_table_pk=False and that of Rails before 5.

Status: fixed
"""
import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        f"CREATE TABLE schema_migrations (version varchar NOT NULL {'PRIMARY KEY' if CONTROL else ''})",
        "CREATE UNIQUE INDEX unique_schema_migrations ON schema_migrations (version)",
        "INSERT INTO schema_migrations VALUES ('1')",
    )
    cluster.branch("b")
    rows(
        psycopg2.connect(cluster.must("url", "b", "--migration")["url"]),
        "CREATE TABLE invoices (id int PRIMARY KEY)",
        "INSERT INTO schema_migrations VALUES ('2')",
        "COMMIT",
    )
    cluster.merge("b")
    cluster.must("record-migrations", "b")
    expect(
        cluster.sql("production", "SELECT * FROM schema_migrations ORDER BY 1"),
        [("1",), ("2",)],
        "production's history",
    )


run(main)
