"""Four uses of sequences succeed where PostgreSQL's fail, or the other way round.

Right: each ends as in PostgreSQL, or with 0A000. With `control` each leaves out its last statement.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run

CASES = [
    ["CREATE TABLE t (k int PRIMARY KEY, id serial)", "ALTER TABLE t ALTER id DROP DEFAULT", "DROP SEQUENCE t_id_seq"],
    ["CREATE SEQUENCE a", "SELECT nextval(oid) FROM pg_class WHERE relname = 'a'"],
    ["CREATE SEQUENCE b", "SELECT nextval('b')", "DROP SEQUENCE b", "SELECT lastval()"],
    ["CREATE SEQUENCE c", "SELECT setval('c', 100)", "ALTER SEQUENCE c MAXVALUE 50"],
]


def ending(connection, case):
    try:
        rows(connection, *(case[:-1] if CONTROL else case))
        return "done"
    except psycopg2.Error as error:
        return error.pgcode


def main():
    cluster = Cluster()
    cluster.branch("b")
    ours, theirs = cluster.connect("b"), Postgres().connect()
    differing = [case[-1] for case in CASES if ending(ours, case) not in (ending(theirs, case), "0A000")]
    expect(differing, [], "the statements that differ")


run(main)
