"""No merge destroys values that a check of its branch would have saved.

A branch converts text to numeric, checks that all are whole, and converts to int. Production then gets 2.49, and the
merge makes that 2. In the control the column is numeric from the start.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", f"CREATE TABLE t (id int PRIMARY KEY, p {'numeric' if CONTROL else 'text'})")
    cluster.branch("b", "ALTER TABLE t ALTER p TYPE numeric USING p::numeric", "ALTER TABLE t ADD CHECK (p = round(p))")
    try:
        cluster.sql("b", "ALTER TABLE t ALTER p TYPE int")
    except Exception as error:
        assert error.pgcode == "0A000", error
    cluster.sql("production", "INSERT INTO t VALUES (1, '2.49')")
    for step in "request", "approve", "apply":
        cluster.cli("merge", step, "b")
    expect(cluster.sql("production", "SELECT p::text FROM t"), [("2.49",)], "the value")


run(main)
