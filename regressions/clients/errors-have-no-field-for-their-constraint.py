"""An error named its constraint and table only in its message. PostgreSQL also has a field for each.

The control asks for the SQLSTATE.

Status: fixed
"""
import psycopg2
from lib import CONTROL, Cluster, Postgres, expect, rows, run


def fields(server):
    try:
        return rows(server.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (1)")
    except psycopg2.Error as error:
        return error.pgcode if CONTROL else (error.diag.table_name, error.diag.constraint_name)


run(lambda: expect(fields(Cluster(shards=1)), fields(Postgres()), "the error's fields"))
