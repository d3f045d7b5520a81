"""A prepared statement with one parameter for two columns loses the checks of all its other parameters after a widening.

Promise: a time is converted only if the merges did so in the connection's zone, or else 0A000,
and a large number for a widened column is taken (docs/clients.md, Prepared statements and merges).
Trigger: `SET a = $1, b = $1`, and a merge that widens only a. The control widens b as well.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, rows, run
from wire import PreparingClient


def main():
    cluster = Cluster(memory="512MB")
    admin = cluster.connect()
    rows(
        admin,
        "CREATE TABLE loads (id int PRIMARY KEY, a int, b int, due timestamp, cents int)",
        "INSERT INTO loads VALUES (1, 0, 0, '2024-06-01 08:00', 0), (2, 0, 0, '2024-06-01 12:00', 0)",
    )
    client = PreparingClient(cluster.url())
    by_time = client.prepare(b"UPDATE loads SET a = $1, b = $1 WHERE due = $2 RETURNING id")
    charge = client.prepare(b"UPDATE loads SET a = $1, b = $1, cents = $2 WHERE id = 1 RETURNING id")
    assert by_time(0, 1, "2024-06-01 12:00") == [2] and charge(0, 1, 5) == [1]
    cluster.branch(
        "wider",
        "SET timezone = 'America/New_York'",
        "ALTER TABLE loads ALTER a TYPE bigint, ALTER due TYPE timestamptz, ALTER cents TYPE bigint"
        + (", ALTER b TYPE bigint" if CONTROL else ""),
    )
    cluster.merge("wider")
    updated = by_time(0, 2, "2024-06-01 12:00")
    charged = charge(0, 1, 5_000_000_000)
    print("rows updated for 12:00:", updated, "and with a large number:", charged)
    if updated is not None:
        expect(updated, [2], "the row that was updated for 12:00, if not refused")
    expect(charged, [1], "the row that took a large number")


run(main)
