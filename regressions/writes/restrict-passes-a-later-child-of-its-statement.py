"""A WITH that deletes a parent, inserts it again and gives it a child passed ON DELETE RESTRICT.

PostgreSQL looks for children when the whole statement ends, and gives 23503. The control's key is NO ACTION.

Status: fixed
"""
import psycopg2
from lib import CONTROL, Cluster, Postgres, expect, rows, run

ACTION = "NO ACTION" if CONTROL else "RESTRICT"


def answer(server):
    try:
        return rows(
            server.connect(),
            "CREATE TABLE parent (id int PRIMARY KEY)",
            f"CREATE TABLE child (id int PRIMARY KEY REFERENCES parent ON DELETE {ACTION})",
            "INSERT INTO parent VALUES (1)",
            "WITH gone AS (DELETE FROM parent RETURNING id), back AS (INSERT INTO parent TABLE gone RETURNING id)"
            " INSERT INTO child TABLE back RETURNING id",
        )
    except psycopg2.Error as error:
        return error.pgcode


run(lambda: expect(answer(Cluster(shards=1)), answer(Postgres()), "the statement's answer"))
