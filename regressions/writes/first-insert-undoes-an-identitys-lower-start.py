"""An identity that is dropped and added again goes on at its new START, unless it has given higher values (docs/clients.md).

Trigger: an identity with START 1000000 has never given a value. A merge replaces it by one with START 1, and the
first statement that the production gateway then sees is an INSERT.
Right: the first row gets 1, as in PostgreSQL, or a value a small gap above it.
The control reads the table between the merge and the INSERT.

Status: fixed
"""

from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster()
    production = cluster.connect()
    rows(
        production,
        "CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (START 1000000) PRIMARY KEY, note text)",
        "SELECT * FROM tickets",
    )
    cluster.branch(
        "lower",
        "ALTER TABLE tickets ALTER id DROP IDENTITY",
        "ALTER TABLE tickets ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 1)",
    )
    cluster.merge("lower")
    if CONTROL:
        rows(production, "SELECT * FROM tickets")
    [(first,)] = rows(production, "INSERT INTO tickets (note) VALUES ('a') RETURNING id")
    if first > 1000:
        raise Bug(f"the first id is {first}, right is 1 or a small gap above it")


run(main)
