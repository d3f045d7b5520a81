"""A stacked branch whose later migration undoes a shared one is refused at its request.

Trigger: Alembic runs two revisions in one transaction, and the second drops all that the first added. Another branch
merges the first. The control gives each a transaction.
Right: production does not get the second revision's new column without its drop.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

REVISION = "ALTER TABLE t %s; UPDATE alembic_version SET version_num = '%d'"
FIRST, SECOND = REVISION % ("ADD code int", 1), REVISION % ("DROP code, ADD memo int", 2)


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE alembic_version (version_num text PRIMARY KEY)",
        "INSERT INTO alembic_version VALUES ('0')",
        "CREATE TABLE t (id int PRIMARY KEY)",
    )
    cluster.branch("lower", FIRST)
    cluster.branch("upper", *((FIRST, SECOND) if CONTROL else (f"{FIRST}; {SECOND}",)))
    cluster.merge("lower"), cluster.must("record-migrations", "lower")
    if cluster.cli("merge", "request", "upper")[0] != 3:
        cluster.merge("upper")
        kept = cluster.sql("production", "SELECT 1 FROM information_schema.columns WHERE column_name = 'code'")
        expect(kept, [], "the column that revision 2 dropped")


run(main)
