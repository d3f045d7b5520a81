"""A supported statement gives PostgreSQL's result, and row locks and SKIP LOCKED work as in PostgreSQL.

Trigger: a worker claims one job with FOR UPDATE SKIP LOCKED inside a subquery, WITH or parentheses, and the LIMIT or condition outside it.
A second worker then asks for the jobs that are free.
Right: as on PostgreSQL, the first has locked the one job that it got, and the second finds the other nine.
The control puts the LIMIT inside.

Status: fixed
"""

from lib import CONTROL, Cluster, Postgres, expect, rows, run


FREE = "SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED"
CLAIMS = (
    [f"SELECT id FROM ({FREE} LIMIT 1) free"]
    if CONTROL
    else [
        f"SELECT id FROM ({FREE}) free LIMIT 1",
        f"WITH free AS ({FREE}) SELECT id FROM free LIMIT 1",
        f"({FREE}) LIMIT 1",
        "SELECT id FROM (SELECT id FROM jobs FOR UPDATE) job WHERE id = 3",
    ]
)


def play(connect):
    first, second, seen = connect(), connect(), []
    rows(first, "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs SELECT n FROM generate_series(1, 10) n")
    for claim in CLAIMS:
        seen.append((len(rows(first, "BEGIN", claim)), len(rows(second, FREE))))
        rows(first, "ROLLBACK")
    return seen


def main():
    right = play(Postgres().connect)
    assert right == [(1, 9)] * len(CLAIMS), right
    expect(play(Cluster().connect), right, "(jobs claimed, jobs left for others)")


run(main)
