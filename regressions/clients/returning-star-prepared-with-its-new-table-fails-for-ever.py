"""A prepared statement keeps working while its table stays as it is, as in PostgreSQL.

A write with RETURNING * that is prepared in the transaction that creates its table gives 0A000 after the commit, each
time, until the client prepares it again. The control commits the table first.

Status: fixed
"""
import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run


def play(client):
    rows(client, "BEGIN", "CREATE TABLE t (id int PRIMARY KEY, a int)", *["COMMIT", "BEGIN"] * CONTROL)
    rows(client, "PREPARE put AS INSERT INTO t VALUES ($1, 0) RETURNING *", "EXECUTE put(1)", "COMMIT")
    answers = []
    for key in 2, 3:
        try:
            answers.append(rows(client, f"EXECUTE put({key})"))
        except psycopg2.Error as error:
            answers.append(error.pgcode)
    return answers


run(lambda: expect(play(Cluster().connect()), play(Postgres().connect()), "two runs after the commit"))
