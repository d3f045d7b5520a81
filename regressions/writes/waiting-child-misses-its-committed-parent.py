"""Whoever gets a row's lock sees all that its last holder wrote, and 23503 means that the parent is missing.

Trigger: a transaction inserts a carrier and updates a shipment. Another waits for that shipment, to point it at the carrier's unique code. The first commits.
Right: as in PostgreSQL, the second succeeds.
In the control the code is the carrier's primary key.

Status: fixed, checked
"""

import threading

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run


def play(connect):
    first, second, failures = connect(), connect(), []
    keys = "UNIQUE (id), PRIMARY KEY (code)" if CONTROL else "PRIMARY KEY (id), UNIQUE (code)"
    rows(
        first,
        f"CREATE TABLE carriers (id int, code int, {keys})",
        "CREATE TABLE shipments (id int PRIMARY KEY, carrier int REFERENCES carriers (code), edits int)",
        "INSERT INTO shipments VALUES (1, NULL, 0)",
    )
    for n in range(10):
        rows(
            first,
            "BEGIN",
            f"INSERT INTO carriers VALUES ({n}, {n})",
            "UPDATE shipments SET edits = edits + 1 WHERE id = 1",
        )
        commit = threading.Timer(0.3, rows, (first, "COMMIT"))
        commit.start()
        try:
            rows(second, f"UPDATE shipments SET carrier = {n} WHERE id = 1")
        except psycopg2.Error as error:
            failures.append(error.pgcode)
        commit.join()
    return failures


def main():
    assert play(Postgres().connect) == []
    expect(play(Cluster(shards=1).connect), [], "errors of 10 updates")


run(main)
