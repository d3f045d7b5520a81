"""An identity that is dropped and added again goes on at its new START, unless it has given higher values (docs/clients.md).

Trigger: an identity with START 1000000, which has never given a value, is dropped and added with START 1.
Right: the first row gets 1, as in PostgreSQL and release 0.4.0.
The control's new START is above the old one.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, rows, run

START = 2000000 if CONTROL else 1


def main():
    first = rows(
        Cluster().connect(),
        "CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (START 1000000) PRIMARY KEY)",
        "ALTER TABLE tickets ALTER id DROP IDENTITY",
        f"ALTER TABLE tickets ALTER id ADD GENERATED ALWAYS AS IDENTITY (START {START})",
        "INSERT INTO tickets DEFAULT VALUES RETURNING id",
    )
    expect(first, [(START,)], "the first id")


run(main)
