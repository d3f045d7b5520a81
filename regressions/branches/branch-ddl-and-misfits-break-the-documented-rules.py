"""Promise: three small departures from docs/branches.md, each with no fault.

  visible:   "DDL that the visible rows do not fit fails". A row that is visible but breaks NOT NULL is not checked at
             all: a unique index is made over its duplicate, and a type change silently removes it.
  collision: "A new primary key is refused while production's rows collide on it, even if the branch has deleted them."
             It is accepted if the branch deleted the row with the higher key.
  dropped:   "Dropped column: reads it as its default or NULL". If a dropped generated column divided by the dropped
             column, whose default is 0, every row of the table is set aside.
With `control` the rows are no misfits, the lower row is deleted, and the default is 1.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE visible (a int, id int, s text, n int, PRIMARY KEY (a, id))",
        "CREATE TABLE collision (a int, id int, code int NOT NULL, PRIMARY KEY (a, id))",
        f"CREATE TABLE dropped (id int PRIMARY KEY, total int, qty int DEFAULT {1 if CONTROL else 0},"
        " unit int GENERATED ALWAYS AS (total / qty) STORED)",
        "INSERT INTO visible VALUES (1, 1, '1', 1)",
        "INSERT INTO collision VALUES (1, 1, 10), (1, 2, 10)",
        "INSERT INTO dropped (id, total, qty) VALUES (1, 10, 2), (2, 20, 5)",
    )
    cluster.branch(
        "b", "ALTER TABLE visible ALTER n SET NOT NULL", f"DELETE FROM collision WHERE id = {1 if CONTROL else 2}"
    )
    cluster.sql(
        "production", "INSERT INTO visible VALUES (1, 2, 'x', {0}), (1, 3, '1', {0})".format(0 if CONTROL else "NULL")
    )
    cluster.branch("work", "ALTER TABLE dropped DROP qty CASCADE")
    cluster.merge("work")
    cluster.must("branch", "wait", "b")
    expect(cluster.sql("b", "SELECT count(*) FROM visible"), [(3,)], "visible rows")

    rekey = "ALTER TABLE collision DROP CONSTRAINT collision_pkey, ADD PRIMARY KEY (a, code)"
    cluster.refuses_new_key("b", rekey)
    cluster.must("branch", "reset", "b", "--table", "collision")

    wrong = []
    for statement in (
        "CREATE UNIQUE INDEX ON visible (a, s)",
        "ALTER TABLE visible ALTER s TYPE int USING s::int",
        rekey,
    ):
        try:
            cluster.sql("b", statement)
            wrong.append(f"accepted: {statement}")
        except (psycopg2.IntegrityError, psycopg2.DataError):
            pass
    for table, right in (("visible", 3), ("dropped", 2)):
        ((got,),) = cluster.sql("b", f"SELECT count(*) FROM {table}")
        if got != right:
            wrong.append(f"{table} has {got} rows, right is {right}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
