"""Once merge apply has returned, every statement on every connection sees the new schema.

Trigger: a tool asks for a query's columns with `SELECT * FROM (query) s WHERE 1 = 0`, as Spark does, or with LIMIT 0,
on a new connection
to a gateway that has been idle since a merge.
Right: the new columns. Here it gets the old ones, for as long as nothing else reaches a shard. The control leaves the
WHERE out.

Status: fixed, checked
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production", "CREATE TABLE invoices (id int PRIMARY KEY, dollars int)", "INSERT INTO invoices VALUES (1, 5)"
    )
    cluster.branch("cents", "ALTER TABLE invoices ADD cents int USING dollars * 100, DROP dollars")
    cluster.merge("cents")
    with cluster.connect().cursor() as cursor:
        cursor.execute("SELECT * FROM (SELECT * FROM invoices) s" + ("" if CONTROL else " WHERE 1 = 0"))
        expect([column.name for column in cursor.description], ["id", "cents"], "the columns")


run(main)
