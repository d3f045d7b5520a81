"""An UPDATE whose WHERE calls random() computes its new values from another row.

Promise: a supported statement gives PostgreSQL's result.
Trigger: one connection, no fault: UPDATE ... SET cents = cents + 1 WHERE random() < 2, with and without RETURNING.
Right: each row gets its own value plus one. The control's condition has no random().

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run


WHERE = "WHERE 1 < 2" if CONTROL else "WHERE random() < 2"
STATEMENTS = [
    f"UPDATE t SET cents = cents + 1 {WHERE} RETURNING id",
    f"UPDATE t SET cents = cents + 1 {WHERE}",
    f"UPDATE t SET cents = cents + 1 {WHERE} AND id = 3",
    f"UPDATE t SET cents = 0 {WHERE}",
    f"DELETE FROM t {WHERE} RETURNING id, cents",
    f"SELECT id, cents FROM t {WHERE} FOR UPDATE",
]


def outcome(connection, statement):
    rows(connection, "DELETE FROM t", "INSERT INTO t SELECT i, i * 100 FROM generate_series(1, 5) i")
    try:
        answer = sorted(rows(connection, statement) or [])
    except psycopg2.Error as error:
        answer = f"{error.pgcode} {error.diag.message_primary}"
    return answer, rows(connection, "SELECT * FROM t ORDER BY id")


def main():
    ours, theirs = Cluster(shards=1, memory="512MB").connect(), Postgres().connect()
    for connection in (ours, theirs):
        rows(connection, "CREATE TABLE t (id int PRIMARY KEY, cents int)")
    wrong = []
    for statement in STATEMENTS:
        got, right = outcome(ours, statement), outcome(theirs, statement)
        if got != right:
            print(statement, "\n  got  ", got, "\n  right", right, flush=True)
            wrong.append(statement)
    expect(wrong, [], "statements that differ from PostgreSQL")


run(main)
