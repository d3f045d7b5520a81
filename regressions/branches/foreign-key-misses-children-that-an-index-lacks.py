"""A branch's own writes are checked against the rows that it shows.

Trigger: the branch has an index that starts with a foreign key's column and ends with an expression. Production then
adds a child on which that expression fails, which stays visible.
Right: deleting that child's parent on the branch fails with 23503. With `control` the expression does not fail.

Status: fixed
"""
import psycopg2

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
        "CREATE TABLE charges (id int PRIMARY KEY, invoice int REFERENCES invoices, code text)",
        "INSERT INTO invoices VALUES (1)",
    )
    cluster.branch("b", "CREATE INDEX ON charges (invoice, (code::int))")
    cluster.sql("production", f"INSERT INTO charges VALUES (1, 1, '{'12' if CONTROL else '12a'}')")
    cluster.must("branch", "wait", "b")
    cluster.must("branch", "verify", "b")
    try:
        cluster.sql("b", "DELETE FROM invoices WHERE id = 1")
    except psycopg2.errors.ForeignKeyViolation:
        pass
    shown = cluster.sql("b", "SELECT id FROM invoices"), cluster.sql("b", "SELECT invoice FROM charges")
    expect(shown, ([(1,)], [(1,)]), "the invoices, and those that charges reference")


run(main)
