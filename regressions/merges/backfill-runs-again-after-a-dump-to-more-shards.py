"""A dump is the only way to more shards. It carries the backfills' progress, and the new cluster lists a backfill as finished.
But the same statement then changes the rows a second time, and exits 0. The control keeps the number of shards.

Status: fixed
"""
import os
import subprocess

from lib import CONTROL, PORT, Cluster, expect, run

BACKFILL = "UPDATE invoices SET amount = amount * 100"


def main():
    old = Cluster(shards=1)
    old.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY, amount bigint)",
        "INSERT INTO invoices SELECT g, 7 FROM generate_series(1, 400) g",
    )
    old.must("backfill", BACKFILL)
    dump = subprocess.run(["pg_dump", old.url()], capture_output=True, check=True).stdout
    old.kill()
    new = Cluster(shards=1 if CONTROL else 4, port=PORT + 50)
    subprocess.run(
        ["psql", new.url(), "-v", "ON_ERROR_STOP=1"],
        input=dump,
        env={**os.environ, "PGOPTIONS": "-c anabranch.loading=on"},
        capture_output=True,
        check=True,
    )
    print(
        "listed as finished:",
        new.sql(
            "production",
            "SELECT statement, bool_and(finished) FROM anabranch.anabranch_backfills GROUP BY id, statement",
        ),
    )
    answer = new.cli("backfill", BACKFILL)
    expect(
        new.sql("production", "SELECT amount, count(*) FROM invoices GROUP BY 1 ORDER BY 1"),
        [(700, 400)],
        f"amounts after the command gave {answer}",
    )


run(main)
