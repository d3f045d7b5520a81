"""A merge puts a sequence's maximum below the values that production has given, and every insert then fails.

Trigger: a branch lowers MAXVALUE to 1,000, and production passes that during the review.
Right: the merge is refused, as the same DDL is on production and in PostgreSQL, and inserts go on. The control stays below it.

Status: fixed
"""
import psycopg2
from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE SEQUENCE s", "CREATE TABLE t (id bigint PRIMARY KEY DEFAULT nextval('s'))")
    cluster.branch("b", "ALTER SEQUENCE s MAXVALUE 1000")
    cluster.sql("production", f"INSERT INTO t SELECT nextval('s') FROM generate_series(1, {10 if CONTROL else 2000})")
    codes = [cluster.cli("merge", step, "b")[0] for step in ("request", "approve", "apply")]
    try:
        cluster.sql("production", "INSERT INTO t DEFAULT VALUES")
    except psycopg2.errors.SequenceGeneratorLimitExceeded as error:
        raise Bug(f"the merge's commands exited {codes}, and an insert gets: {str(error).strip()}")


run(main)
