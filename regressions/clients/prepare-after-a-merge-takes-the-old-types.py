"""PREPARE after `merge apply` has returned types its parameters by the schema before the merge, so EXECUTE rounds values and deletes the wrong rows.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster()
    application = cluster.connect()
    rows(
        application,
        "CREATE TABLE charges (id int PRIMARY KEY, amount int, due date)",
        "INSERT INTO charges VALUES (1, 5, '2027-01-01')",
    )
    cluster.branch("b", "ALTER TABLE charges ALTER amount TYPE numeric, ALTER due TYPE timestamp")
    cluster.merge("b")
    if CONTROL:
        rows(application, "SELECT count(*) FROM charges")
    rows(
        application,
        "PREPARE add AS INSERT INTO charges VALUES ($1, $2, $3)",
        "PREPARE remove AS DELETE FROM charges WHERE amount = $1",
        "EXECUTE add (2, 19.6, '2027-01-02 10:30')",
        "EXECUTE remove (5.4)",
    )
    expect(
        rows(application, "SELECT id, amount::text, due::text FROM charges ORDER BY id"),
        [(1, "5", "2027-01-01 00:00:00"), (2, "19.6", "2027-01-02 10:30:00")],
        "the rows",
    )


run(main)
