"""A branch's own writes must keep its unique and foreign keys among themselves.

Trigger: a transaction on the branch updates another column of some rows. Before it commits, production deletes
those rows, or gives them other values.
Right: the transaction's rows still hold their unique values and their parents, so the later writes wait or fail, or
the commit does. With `control` production leaves the rows alone.

Status: fixed
"""
import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run


def attempt(connection, statement):
    try:
        rows(connection, statement)
    except psycopg2.Error as error:
        print(f"{statement}: {error.pgcode}")
        return error.pgcode


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE teams (id int PRIMARY KEY)",
        "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, team int REFERENCES teams, visits int)",
        "INSERT INTO teams VALUES (1), (2), (3)",
        "INSERT INTO users VALUES (1, 'ana', 1, 0), (2, 'bo', 2, 0), (3, 'cy', 3, 0)",
    )
    cluster.branch("b")
    first, second = cluster.connect("b"), cluster.connect("b")
    rows(first, "BEGIN", "UPDATE users SET visits = 1")
    if not CONTROL:
        cluster.sql("production", "UPDATE users SET email = 'anna' WHERE id = 1", "DELETE FROM users WHERE id > 1")
    cluster.must("branch", "wait", "b")
    # The transaction itself still shows (1, 'ana'), so this must update that row.
    attempt(first, "INSERT INTO users VALUES (11, 'ana', 1, 0) ON CONFLICT (email) DO UPDATE SET visits = 2")
    rows(second, "SET statement_timeout = 2000")
    attempt(second, "INSERT INTO users VALUES (12, 'bo', 1, 0)")
    attempt(second, "DELETE FROM teams WHERE id = 3")
    attempt(first, "COMMIT")

    wrong = []
    if twice := rows(first, "SELECT email FROM users GROUP BY email HAVING count(*) > 1 ORDER BY 1"):
        wrong.append(f"own rows share the unique values {twice}")
        wrong.append(f"misfits lists {cluster.must('branch', 'misfits', 'b')['total']}")
    if orphans := rows(first, "SELECT id FROM users WHERE team NOT IN (SELECT id FROM teams)"):
        wrong.append(f"the branch deleted the parent of its own rows {orphans}")
    if code := attempt(first, "ALTER TABLE users ADD note text"):
        wrong.append(f"adding a column fails with {code}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
