"""RETURNING is computed only for a row that was written, so a refused UPDATE leaves none of its effects, as in PostgreSQL.

Trigger: UPDATE ... SET turn = nextval(...) RETURNING pg_advisory_lock(77) fails on a unique key.
Right: the connection holds no lock afterwards, as in release 0.4.0.
The control's SET has no call with an effect.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run

TURN = "1" if CONTROL else "nextval('turns')"


def outcome(server):
    worker, state = server.connect(), None
    rows(
        worker,
        "CREATE SEQUENCE turns",
        "CREATE TABLE jobs (queue int, id int, slot int, turn bigint, PRIMARY KEY (queue, id), UNIQUE (queue, slot))",
        "INSERT INTO jobs VALUES (1, 1, 1, 0), (1, 2, NULL, 0)",
    )
    try:
        rows(worker, f"UPDATE jobs SET slot = 1, turn = {TURN} WHERE id = 2 RETURNING pg_advisory_lock(77)")
    except psycopg2.Error as error:
        state = error.pgcode
    return state, rows(server.connect(), "SELECT pg_try_advisory_lock(77)")


def main():
    expect(outcome(Cluster()), outcome(Postgres()), "the error, and whether another connection gets the lock")


run(main)
