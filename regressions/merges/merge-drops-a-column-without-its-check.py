"""A merge leaves out a check that a migration adds to make sure of its data before it drops a column.

Trigger: on a branch's ordinary URL, ADD CHECK (cents = dollars * 100), then DROP dollars. Production then gets a row that breaks it.
Right: as in PostgreSQL, which stops at the check, the 7 dollars are not destroyed. The control does not drop the column.

Status: fixed
"""
import psycopg2
from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production", "CREATE TABLE t (id int PRIMARY KEY, dollars int, cents int)", "INSERT INTO t VALUES (1, 1, 100)"
    )
    cluster.branch("b", "ALTER TABLE t ADD CHECK (cents = dollars * 100)")
    try:
        cluster.sql("b", "SELECT 1" if CONTROL else "ALTER TABLE t DROP dollars")
    except psycopg2.errors.FeatureNotSupported:
        return
    cluster.sql("production", "INSERT INTO t VALUES (2, 7, 0)")
    codes = [cluster.cli("merge", step, "b")[0] for step in ("request", "approve", "apply")]
    row = cluster.sql("production", "SELECT * FROM t WHERE id = 2")
    if row != [(2, 7, 0)]:
        raise Bug(f"the merge's commands exited {codes}, and the row (2, 7, 0) is now {row}")


run(main)
