"""A dump creates each table before its key. If the first column is json, that fails with 42704, even when the schema is loaded first.

Status: fixed
"""
import os
import subprocess

from lib import CONTROL, Bug, Cluster, Postgres, rows, run


def main():
    cluster, postgres = Cluster(), Postgres()
    rows(
        postgres.connect(),
        f"CREATE TABLE events (body {'jsonb' if CONTROL else 'json'}, id int PRIMARY KEY)",
    )
    dump = subprocess.run(["pg_dump", postgres.url, "--schema-only"], check=True, capture_output=True, text=True)
    load = subprocess.run(
        ["psql", cluster.url(), "-X", "-v", "ON_ERROR_STOP=1"],
        input=dump.stdout,
        env={**os.environ, "PGOPTIONS": "-c anabranch.loading=on"},
        capture_output=True,
        text=True,
    )
    if load.returncode:
        raise Bug(f"the load stops: {load.stderr.strip()!r}")


run(main)
