"""A dump that is made just after INCREMENT was raised goes on by the old step.

Right: loaded into PostgreSQL, it gives 150 next. With `control` the step is 50 from the start.

Status: fixed
"""

import subprocess

from lib import CONTROL, Cluster, Postgres, expect, rows, run


def main():
    cluster, postgres = Cluster(), Postgres()
    cluster.sql("production", f"CREATE SEQUENCE s INCREMENT {50 if CONTROL else 1}", "SELECT setval('s', 100)")
    if not CONTROL:
        cluster.branch("b", "ALTER SEQUENCE s INCREMENT 50")
        cluster.merge("b")
    dump = subprocess.check_output([f"{postgres.bin}/pg_dump", "--no-owner", cluster.url()])
    subprocess.check_output(["psql", "-v", "ON_ERROR_STOP=1", postgres.url], input=dump)
    expect(rows(postgres.connect(), "SELECT nextval('s')"), [(150,)], "the next value")


run(main)
