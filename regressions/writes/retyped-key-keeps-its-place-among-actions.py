"""A foreign key kept its place in the order of actions when its column got a new type.

PostgreSQL makes the key anew, so that it acts last, and a delete that passed then fails. The control retypes the later key.

Status: fixed
"""
import psycopg2
from lib import CONTROL, Cluster, Postgres, expect, rows, run


def answer(server):
    try:
        return rows(
            server.connect(),
            "CREATE TABLE p (id int PRIMARY KEY)",
            "CREATE TABLE c (id int PRIMARY KEY, a int REFERENCES p ON DELETE CASCADE, b int REFERENCES p)",
            f"ALTER TABLE c ALTER {'b' if CONTROL else 'a'} TYPE bigint",
            "INSERT INTO p VALUES (1); INSERT INTO c VALUES (1, 1, 1)",
            "DELETE FROM p RETURNING id",
        )
    except psycopg2.Error as error:
        return error.pgcode


run(lambda: expect(answer(Cluster(shards=1)), answer(Postgres()), "the delete's answer"))
