"""Promise: a function in a select list runs once for each row, and not at all without rows, or in a CASE branch that is not taken.

Trigger: an advisory lock or setval in a query of a user's table that finds no row.
Right: no lock is held afterwards and the counter has not moved (or 0A000). The control makes the same calls without a table.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=2)
    db, other = cluster.connect(), cluster.connect()
    rows(db, "CREATE TABLE jobs (id serial PRIMARY KEY, state text)")
    nothing = "WHERE false" if CONTROL else "FROM jobs WHERE state = 'ready'"
    wrong = []
    for call, probe, right in [
        ("pg_advisory_lock(42)", "SELECT pg_try_advisory_lock(42)", [(True,)]),
        (
            "setval(pg_get_serial_sequence('jobs', 'id'), 1000000)",
            "INSERT INTO jobs (state) VALUES ('new') RETURNING id < 1000000",
            [(True,)],
        ),
    ]:
        try:
            expect(rows(db, f"SELECT {call} {nothing}"), [], "rows")
        except psycopg2.errors.FeatureNotSupported:
            continue
        got = rows(other, probe)
        if got != right:
            wrong.append(
                f"after `SELECT {call} {nothing}` gave no row, another session's `{probe}` gives {got}, right is {right}"
            )
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
