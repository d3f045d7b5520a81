"""No value of a sequence, or of a serial or identity column, is given twice (docs/sequences.md).

Trigger: a transaction creates a table with a serial column, inserts a row under a savepoint, is given its id, rolls back
to the savepoint, and commits.
Right: the next insert gets another id, as in PostgreSQL.
The control commits the table before it inserts.

Status: fixed
"""

from lib import CONTROL, Bug, Cluster, rows, run

INSERT = "INSERT INTO tickets DEFAULT VALUES RETURNING id"


def main():
    client = Cluster().connect()
    rows(client, "BEGIN", "CREATE TABLE tickets (id serial PRIMARY KEY)")
    if CONTROL:
        rows(client, "COMMIT", "BEGIN")
    first = rows(client, "SAVEPOINT s", INSERT)
    second = rows(client, "ROLLBACK TO s", "COMMIT", INSERT)
    if first == second:
        raise Bug(f"the id {first[0][0]} was given twice")


run(main)
