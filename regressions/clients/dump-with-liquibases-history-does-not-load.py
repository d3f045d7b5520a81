"""Liquibase's table gets a primary key by its name. Anabranch's own dump adds that key a second time, so its load stops before the later keys.

Status: fixed
"""
import os
import subprocess

from lib import CONTROL, Bug, Cluster, run

TABLE = "changes" if CONTROL else "databasechangelog"


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        f"CREATE TABLE {TABLE} (id varchar(255) NOT NULL, author varchar(255) NOT NULL, filename varchar(255) NOT NULL)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
    )
    dump = subprocess.run(["pg_dump", cluster.url()], check=True, capture_output=True, text=True)
    cluster.sql("production", f"DROP TABLE {TABLE}, invoices")
    load = subprocess.run(
        ["psql", cluster.url(), "-X", "-v", "ON_ERROR_STOP=1"],
        input=dump.stdout,
        env={**os.environ, "PGOPTIONS": "-c anabranch.loading=on"},
        capture_output=True,
        text=True,
    )
    keys = cluster.sql("production", "SELECT indexname FROM pg_indexes WHERE tablename = 'invoices'")
    if load.returncode or not keys:
        raise Bug(f"the load stops with {load.stderr.strip()!r}, and invoices has the keys {keys}")


run(main)
