"""An UPDATE that two branches share is left out of the second merge if both ran the same migration (conflicts.md).

Alembic keeps only its head. A stacked branch runs revision 1, which has an UPDATE, and then revision 2. Once the lower
branch has merged revision 1, the request is refused as if that were another migration. 0.4.0 merged and recorded it.
Since 0.6.0 the later branch is told to run its migration on a new branch, in the control too.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run
from stacks import expect_refusal

HEAD = "UPDATE alembic_version SET version_num = '%d' WHERE version_num = '%d'"
FIRST = ("ALTER TABLE t ADD w int; " if CONTROL else "UPDATE t SET v = v * 100; ") + HEAD % (1, 0)
SECOND = "ALTER TABLE t ADD x int; " + HEAD % (2, 1)


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE alembic_version (version_num varchar(32) PRIMARY KEY)",
        "INSERT INTO alembic_version VALUES ('0')",
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "INSERT INTO t VALUES (1, 1)",
    )
    cluster.branch("lower", "SET anabranch.migration = on", FIRST)
    cluster.branch("upper", "SET anabranch.migration = on", FIRST, SECOND)
    cluster.merge("lower"), cluster.must("record-migrations", "lower")
    expect_refusal(cluster, "upper", "moved the version in alembic_version")
    cluster.branch("again", "SET anabranch.migration = on", SECOND)
    cluster.merge("again")
    expect(cluster.sql("production", "SELECT v FROM t"), [(1 if CONTROL else 100,)], "the value")
    expect(cluster.sql("production", "SELECT * FROM alembic_version"), [("2",)], "the head")


run(main)
