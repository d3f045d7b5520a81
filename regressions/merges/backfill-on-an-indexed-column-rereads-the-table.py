"""If a backfill's WHERE fixes an indexed column, each batch of at most 250 rows scans that index on all shards in place of its range of keys.
Two backfills of the same rows get 15 s each, one by a plain column and one by an indexed column. The control has no index.

Status: fixed
"""
import subprocess

from lib import CONTROL, Bug, Cluster, run

ROWS, SECONDS = 400_000, 15


def main():
    cluster, done = Cluster(), {}
    cluster.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY, status text, region text, by_status int, by_region int)",
        *([] if CONTROL else ["CREATE INDEX ON invoices (status)"]),
        *[
            f"INSERT INTO invoices SELECT g, 'x', 'x' FROM generate_series({n + 1}, {n + 10_000}) g"
            for n in range(0, ROWS, 10_000)
        ],
    )
    for column in ("region", "status"):
        try:
            cluster.must("backfill", f"UPDATE invoices SET by_{column} = 1 WHERE {column} = 'x'", timeout=SECONDS)
        except subprocess.TimeoutExpired:
            pass
        [(done[column],)] = cluster.sql("production", f"SELECT count(by_{column}) FROM invoices")
    print(done)
    if done["status"] * 5 < done["region"]:
        raise Bug(
            f"of {ROWS} rows, {SECONDS} s changed {done['region']} by a plain column, and {done['status']} by an indexed one"
        )


run(main)
