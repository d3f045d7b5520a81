"""Promise: a backfill that goes row by row, as an ORM's data migration does, is merged without its values.

Trigger: a branch adds `cents`, fills it with one UPDATE for each key, and drops `dollars`.
Right: the request is refused, as for one UPDATE of all rows, since the merge would destroy the only copy of the amounts.
The control fills all rows in one UPDATE.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY, dollars int)",
        "INSERT INTO invoices SELECT g, g * 10 FROM generate_series(1, 50) g",
    )
    cluster.branch("note", "ALTER TABLE invoices ADD note text", "UPDATE invoices SET dollars = 0 WHERE id = 1")
    expect(cluster.cli("merge", "request", "note")[0], 3, "the exit code for any write before the request")
    cluster.must("merge", "request", "note", "--without-rows")
    cluster.branch("cents", "ALTER TABLE invoices ADD cents bigint NOT NULL DEFAULT 0")
    fills = [
        f"UPDATE invoices SET cents = {dollars * 100} WHERE id = {key}"
        for key, dollars in cluster.sql("cents", "SELECT id, dollars FROM invoices")
    ]
    cluster.sql(
        "cents",
        *(["UPDATE invoices SET cents = dollars * 100"] if CONTROL else fills),
        "ALTER TABLE invoices DROP dollars",
    )
    if cluster.cli("merge", "request", "cents")[0] == 3:
        return
    cluster.must("merge", "approve", "cents")
    cluster.must("merge", "apply", "cents")
    expect(
        cluster.sql("production", "SELECT sum(cents) FROM invoices"),
        cluster.sql("cents", "SELECT sum(cents) FROM invoices"),
        "production's total, against the tested branch's",
    )


run(main)
