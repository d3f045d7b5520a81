"""A merge that conflicts with a later change of production is refused.

A branch makes a generated column plain and multiplies it by 100. A view that production has since created over it
changes its answer at the merge. In the control the column was never generated.

Status: fixed, checked
"""
from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    kind = "DEFAULT 14" if CONTROL else "GENERATED ALWAYS AS (p * 2) STORED"
    cluster.sql(
        "production", f"CREATE TABLE t (id int PRIMARY KEY, p int, g int {kind})", "INSERT INTO t VALUES (1, 7)"
    )
    cluster.branch("b", *([] if CONTROL else ["ALTER TABLE t ALTER g DROP EXPRESSION"]))
    cluster.sql("b", "ALTER TABLE t ALTER g TYPE int USING g * 100")
    cluster.sql("production", "CREATE VIEW v AS SELECT g FROM t")
    for step in "request", "approve", "apply":
        cluster.cli("merge", step, "b")
    expect(cluster.sql("production", "SELECT * FROM v"), [(14,)], "the view")


run(main)
