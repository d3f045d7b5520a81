"""NOT VALID works as in PostgreSQL: it spares the rows that are there, and holds for every later write.

In the transaction that creates two tables, a parent can be deleted or renumbered after its child got a NOT VALID
key, and the orphan commits. A NOT VALID check on a new table fails for a row that was there before it.
The control commits the tables and their rows first.

Status: fixed
"""
import psycopg2

from lib import CONTROL, Bug, Cluster, Postgres, rows, run

TABLES = (
    "CREATE TABLE p{n} (id int PRIMARY KEY); CREATE TABLE c{n} (id int PRIMARY KEY);"
    " INSERT INTO p{n} VALUES (1); INSERT INTO c{n} VALUES (1)"
)
KEY = "ALTER TABLE c{n} ADD FOREIGN KEY (id) REFERENCES p{n} NOT VALID; "
CASES = [KEY + "DELETE FROM p{n}", KEY + "UPDATE p{n} SET id = 2", "ALTER TABLE c{n} ADD CHECK (id > 1) NOT VALID"]


def outcome(connection, parts):
    try:
        rows(connection, *(parts if CONTROL else ["; ".join(parts)]))
        return "committed"
    except psycopg2.Error as error:
        return error.pgcode


def main():
    ours, theirs = Cluster().connect(), Postgres().connect()
    wrong = 0
    for n, case in enumerate(CASES):
        parts = [TABLES.format(n=n), case.format(n=n)]
        got, right = outcome(ours, parts), outcome(theirs, parts)
        if got not in (right, "0A000"):
            wrong += 1
            print(f"{parts[1]}\n    got {got}, right is {right}")
    if wrong:
        raise Bug(f"{wrong} of {len(CASES)} transactions differ from PostgreSQL")


run(main)
