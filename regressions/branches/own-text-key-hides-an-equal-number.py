"""A branch shows every production row that it has not replaced or deleted.

Trigger: a branch converts a `numeric` key column to `text`, and inserts the new key '2.5' beside production's '2.50'.
Right: both rows show, as in PostgreSQL. With `control` the branch inserts '2.6'.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster, own = Cluster(shards=1, memory="512MB"), "2.6" if CONTROL else "2.5"
    cluster.sql(
        "production",
        "CREATE TABLE t (k int, version numeric, PRIMARY KEY (k, version))",
        "INSERT INTO t VALUES (1, 2.50)",
    )
    cluster.branch("b", "ALTER TABLE t ALTER version TYPE text", f"INSERT INTO t VALUES (1, '{own}')")
    expect(sorted(v for v, in cluster.sql("b", "SELECT version FROM t")), sorted(["2.50", own]), "the branch's rows")


run(main)
