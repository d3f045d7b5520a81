"""A request passes although the branch filled a new column in production's row, if that row also got another key.

Trigger: after ADD cents, an upsert sets the key and the column; or one UPDATE by key moves the row and a second fills it.
Right: each request exits 3, as for any backfill. The control leaves the key alone.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

KEY = 1 if CONTROL else 7
FILLS = {
    "upsert": [f"INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET id = {KEY}, cents = t.dollars * 100"],
    "updates": [f"UPDATE t SET id = {KEY} WHERE id = 1", f"UPDATE t SET cents = dollars * 100 WHERE id = {KEY}"],
}


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, dollars int)", "INSERT INTO t VALUES (1, 7)")
    for name, statements in FILLS.items():
        cluster.branch(name, "ALTER TABLE t ADD cents int", *statements)
    codes = {name: cluster.cli("merge", "request", name)[0] for name in FILLS}
    expect(codes, dict.fromkeys(FILLS, 3), "the requests' exit codes")


run(main)
