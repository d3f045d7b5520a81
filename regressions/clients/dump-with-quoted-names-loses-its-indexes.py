"""A dump made with --quote-all-identifiers says USING "btree", which is refused as another index method.

Status: fixed
"""
import os
import subprocess

from lib import CONTROL, Bug, Cluster, Postgres, rows, run


def main():
    cluster, postgres = Cluster(), Postgres()
    rows(
        postgres.connect(),
        "CREATE TABLE invoices (id int PRIMARY KEY, due date)",
        "CREATE INDEX ON invoices (due)",
    )
    dump = subprocess.run(
        ["pg_dump", postgres.url, *([] if CONTROL else ["--quote-all-identifiers"])],
        check=True,
        capture_output=True,
        text=True,
    )
    load = subprocess.run(
        ["psql", cluster.url(), "-X", "-v", "ON_ERROR_STOP=1"],
        input=dump.stdout,
        env={**os.environ, "PGOPTIONS": "-c anabranch.loading=on -c anabranch.placement=single"},
        capture_output=True,
        text=True,
    )
    if load.returncode:
        raise Bug(f"the load stops: {load.stderr.strip()!r}")


run(main)
