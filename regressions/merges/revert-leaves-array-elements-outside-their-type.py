"""The revert of a widened array column leaves later elements with a scale or a length that the old type does not have.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run


def main():
    cluster, array = Cluster(shards=1), "" if CONTROL else "[]"
    cluster.sql("production", f"CREATE TABLE rates (id int PRIMARY KEY, n numeric(6,2){array}, c char(3){array})")
    cluster.sql("production", "INSERT INTO rates VALUES (1)")
    cluster.branch("wider", f"ALTER TABLE rates ALTER n TYPE numeric{array}, ALTER c TYPE bpchar{array}")
    cluster.merge("wider")
    values = "2.500000, 'b     '" if CONTROL else "ARRAY[2.500000], ARRAY['b     ']"
    cluster.sql("production", f"INSERT INTO rates VALUES (2, {values})")
    if cluster.cli("merge", "revert", "wider")[0] == 0:
        first = "" if CONTROL else "[1]"
        got = cluster.sql("production", f"SELECT n{first}::text, c{first} FROM rates WHERE id = 2")
        expect(got, [("2.50", "b  ")], "a numeric(6,2) and a char(3) after the revert")


run(main)
