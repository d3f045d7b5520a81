"""On a branch, queries and writes by a plain column pass over a visible row that an index lacks.

Trigger: the branch has an index on (account, (ref::int)), and production then inserts a row whose ref is no number.
Right: the row "stays visible", so `WHERE account = 7`, which does not use ref, finds and deletes it. In the control its ref is a number.

Status: fixed, checked
"""
from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production", "CREATE TABLE t (id int PRIMARY KEY, account int, ref text)", "INSERT INTO t VALUES (1, 7, '10')"
    )
    cluster.branch("b", "CREATE INDEX ON t (account, (ref::int))")
    cluster.sql("production", f"INSERT INTO t VALUES (2, 7, '{'12' if CONTROL else '12a'}')")
    cluster.must("branch", "wait", "b")
    visible = cluster.sql("b", "SELECT id FROM t ORDER BY id")
    found = cluster.sql("b", "SELECT id FROM t WHERE account = 7 ORDER BY id")
    left = cluster.sql("b", "DELETE FROM t WHERE account = 7", "SELECT id, account FROM t")
    expect((found, left), (visible, []), "the rows of account 7, and those left after deleting them")


run(main)
