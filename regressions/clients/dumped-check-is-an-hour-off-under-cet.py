"""A check that a conversion fixed to the session's zone CET is printed with timezone('CET', ...), which has no summer time. A valid row then fails the load.

Status: fixed, checked
"""
import subprocess

from lib import CONTROL, Bug, Cluster, Postgres, run


def main():
    cluster, postgres = Cluster(), Postgres()
    cluster.sql(
        "production",
        f"SET timezone = '{'Europe/Berlin' if CONTROL else 'CET'}'",
        "CREATE TABLE trips (id int PRIMARY KEY, starts timestamp, ends timestamp, CHECK (ends > starts))",
        "ALTER TABLE trips ALTER ends TYPE timestamptz",
        "INSERT INTO trips VALUES (1, '2026-07-01 10:00', '2026-07-01 10:30')",
    )
    dump = subprocess.run(["pg_dump", cluster.url()], check=True, capture_output=True, text=True).stdout
    print(*(line for line in dump.splitlines() if "trips_check" in line))
    load = subprocess.run(
        ["psql", postgres.url, "-X", "-v", "ON_ERROR_STOP=1"], input=dump, capture_output=True, text=True
    )
    if load.returncode:
        raise Bug(f"the dump does not load: {load.stderr.splitlines()[0]}")


run(main)
