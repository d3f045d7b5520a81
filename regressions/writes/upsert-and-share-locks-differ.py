"""Small differences from PostgreSQL in locks and isolation, none of them in the tables of differences.

Promise: READ COMMITTED with row locks as in PostgreSQL; anything unsupported gives 0A000.
Each case has two sessions, and gives the outcome of its last statement. Right: PostgreSQL's outcome, or 0A000 on the way.
Control: nearby cases that agree.

Status: fixed
"""

import io

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run


CASES = {
    "ON CONFLICT DO UPDATE locks the row even if its WHERE is false": [
        (0, "BEGIN"),
        (0, f"INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET v = 1 WHERE {'true' if CONTROL else 'false'}"),
        (1, "UPDATE t SET v = 2 WHERE id = 1"),
    ],
    "two transactions can hold FOR SHARE": [
        (0, "BEGIN"),
        (0, "SELECT v FROM t FOR SHARE"),
        (1, f"SELECT v FROM t FOR {'UPDATE' if CONTROL else 'SHARE'}"),
    ],
    "an error frees the locks taken since the last savepoint": [
        (0, "BEGIN"),
        (0, "SAVEPOINT s"),
        (0, "UPDATE t SET v = 1"),
        (0, "ROLLBACK TO s" if CONTROL else "SELECT 1 / 0"),
        (1, "UPDATE t SET v = 2"),
    ],
    "a transaction sees its COPY, or cannot turn REPEATABLE READ after it": [
        (0, "BEGIN"),
        (0, "INSERT INTO t VALUES (2, 0)" if CONTROL else "COPY t FROM STDIN"),
        (0, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"),
        (0, "SELECT count(*) FROM t WHERE id = 2"),
    ],
}


def outcome(server, steps):
    sessions, last = [server.connect(), server.connect()], None
    rows(sessions[1], "DELETE FROM t", "INSERT INTO t VALUES (1, 0)", "SET lock_timeout = 2000")
    for session, statement in steps:
        try:
            if statement.startswith("COPY"):
                sessions[session].cursor().copy_expert(statement, io.StringIO("2\t0\n"))
            else:
                last = rows(sessions[session], statement) or "done"
        except psycopg2.Error as error:
            last = error.pgcode
            if last == "0A000":
                break
    for session in sessions:
        rows(session, "ROLLBACK")
        session.close()
    return last


def main():
    servers, wrong = [Cluster(shards=2), Postgres()], []
    for server in servers:
        rows(server.connect(), "CREATE TABLE t (id int PRIMARY KEY, v int)")
    for name, steps in CASES.items():
        got, right = (outcome(server, steps) for server in servers)
        if got not in (right, "0A000"):
            wrong.append(f"{name}: got {got}, right is {right}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
