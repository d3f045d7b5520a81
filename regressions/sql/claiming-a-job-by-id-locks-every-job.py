"""A locking subquery under IN locks only the row that the outer query's key names, as in PostgreSQL and release 0.4.0.

Trigger: two workers claim different jobs, each with WHERE id = N AND id IN (SELECT id ... FOR UPDATE SKIP LOCKED).
Right: each gets its job.
The control repeats the key inside the subquery.

Status: fixed
"""

from lib import CONTROL, Cluster, Postgres, expect, rows, run


def claim(connection, job):
    free = "SELECT id FROM jobs WHERE state = 'new'" + (f" AND id = {job}" if CONTROL else "")
    update = f"UPDATE jobs SET state = 'running' WHERE id = {job} AND id IN ({free} FOR UPDATE SKIP LOCKED)"
    return rows(connection, "BEGIN", update + " RETURNING id")


def outcome(server):
    first, second = server.connect(), server.connect()
    rows(
        first,
        "CREATE TABLE jobs (id int PRIMARY KEY, state text)",
        "INSERT INTO jobs SELECT n, 'new' FROM generate_series(1, 1000) n",
    )
    claimed = claim(first, 2), claim(second, 500)
    return claimed, len(rows(server.connect(), "SELECT id FROM jobs FOR UPDATE SKIP LOCKED"))


def main():
    expect(outcome(Cluster()), outcome(Postgres()), "the two claims, and the number of jobs left unlocked")


run(main)
