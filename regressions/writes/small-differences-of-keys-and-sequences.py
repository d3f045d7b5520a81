"""A supported statement gives PostgreSQL's result, and a sequence never goes back.

Trigger: three unrelated cases. TRUNCATE of tables that reference each other sets off ON DELETE SET NULL. COPY draws from a sequence as it was before
its transaction's RESTART. One connection's nextval falls after the sequence gets an earlier definition again.
The control runs the nearest statements without those traits.

Status: fixed
"""

import io

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run


def truncate(client):
    rows(
        client,
        "CREATE TABLE teams (id int PRIMARY KEY, lead int, CHECK (lead IS NOT NULL OR id = 0))",
        "CREATE TABLE people (id int PRIMARY KEY, team int NOT NULL REFERENCES teams)",
        "ALTER TABLE teams ADD FOREIGN KEY (lead) REFERENCES people" + ("" if CONTROL else " ON DELETE SET NULL"),
        "INSERT INTO teams VALUES (0, NULL); INSERT INTO people VALUES (1, 0); INSERT INTO teams VALUES (1, 1)",
    )
    return rows(client, "TRUNCATE teams, people", "SELECT count(*) FROM teams")


def copy(client):
    rows(client, "CREATE SEQUENCE ids", "CREATE TABLE notes (id bigint PRIMARY KEY DEFAULT nextval('ids'), n int)")
    rows(client, "SELECT 1" if CONTROL else "BEGIN", "ALTER SEQUENCE ids RESTART WITH 5000")
    client.cursor().copy_expert("COPY notes (n) FROM STDIN", io.StringIO("1\n"))
    return rows(client, "COMMIT", "SELECT id FROM notes")


def step(client):
    rows(client, "CREATE SEQUENCE numbers", "SELECT nextval('numbers')", "ALTER SEQUENCE numbers INCREMENT 50")
    [(last,)] = rows(client, "SELECT nextval('numbers')")
    return rows(
        client, f"ALTER SEQUENCE numbers INCREMENT {2 if CONTROL else 1}", f"SELECT nextval('numbers') > {last}"
    )


def answer(client, case):
    try:
        return case(client)
    except psycopg2.Error as error:
        rows(client, "ROLLBACK")
        return error.pgcode


def main():
    ours, theirs = Cluster(shards=1).connect(), Postgres().connect()
    answers = [(case.__name__, answer(ours, case), answer(theirs, case)) for case in (truncate, copy, step)]
    expect(
        [each for each in answers if each[1] not in (each[2], "0A000")],
        [],
        "cases, with what they gave here and in PostgreSQL",
    )


run(main)
