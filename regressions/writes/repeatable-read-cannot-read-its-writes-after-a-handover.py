"""A REPEATABLE READ transaction that has outlived a clean change of leader gets 40001 for a query of a table
that it wrote, if any DDL at all has run since its snapshot, here a new, unrelated table.

The control leaves out the change of leader.

Status: fixed
"""
import signal

import psycopg2
from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1, replicas=3)
    writer, other = cluster.connect(), cluster.connect()
    rows(other, "CREATE TABLE accounts (id int PRIMARY KEY, cents int)", "INSERT INTO accounts VALUES (1, 0)")
    leader = cluster.leader()
    rows(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ", "UPDATE accounts SET cents = 5 WHERE id = 1")
    rows(other, "CREATE TABLE unrelated (id int PRIMARY KEY)")
    expect(rows(writer, "SELECT cents FROM accounts"), [(5,)], "its own write, after the DDL alone")
    if not CONTROL:
        cluster.kill(leader, signal.SIGTERM)
    try:
        got = rows(writer, "SELECT cents FROM accounts")
        rows(writer, "COMMIT")
    except psycopg2.errors.SerializationFailure as error:
        got = str(error)
    expect(got, [(5,)], "its own write, in a table that no DDL has touched")


run(main)
