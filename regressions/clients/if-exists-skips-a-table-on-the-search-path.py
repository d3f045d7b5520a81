"""`search_path` is accepted and ignored, so DDL with IF EXISTS succeeds and does nothing to a table that is on that path.

Trigger: SET search_path = acme, public, and then statements on `invoices`, which is in acme.
Right: they act on it, as in PostgreSQL, or one of them gives 0A000. The control writes the schema before the name.

Status: fixed, checked
"""
import psycopg2
from lib import CONTROL, Cluster, expect, rows, run

TABLE = "acme.invoices" if CONTROL else "invoices"


def main():
    client = Cluster(memory="512MB").connect()
    rows(client, "CREATE SCHEMA acme", "CREATE TABLE acme.invoices (id int PRIMARY KEY)")
    try:
        got = rows(
            client,
            "SET search_path = acme, public",
            f"ALTER TABLE IF EXISTS {TABLE} ADD memo text",
            f"SELECT to_regclass('{TABLE}') IS NOT NULL, count(*) FROM information_schema.columns WHERE table_name = 'invoices'",
        )
    except psycopg2.errors.FeatureNotSupported:
        return
    expect(got, [(True, 2)], "whether the table is found, and its columns")


run(main)
