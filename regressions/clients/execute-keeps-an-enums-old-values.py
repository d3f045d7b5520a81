"""EXECUTE reads an enum argument by the type as it was at PREPARE, so it refuses a value that a merge has added, and can store another than it was given.

Status: fixed
"""
import psycopg2

from lib import CONTROL, Cluster, expect, rows, run

PREPARE = "PREPARE add AS INSERT INTO invoices (state) VALUES ($1) RETURNING state::text"


def main():
    cluster = Cluster()
    application = cluster.connect()
    rows(
        application,
        "CREATE TYPE status AS ENUM ('new', 'open')",
        "CREATE TABLE invoices (id serial PRIMARY KEY, state status)",
        PREPARE,
    )
    edits = "ADD VALUE 'held'", "RENAME VALUE 'open' TO 'sent'", "ADD VALUE 'open'"
    cluster.branch("b", *(f"ALTER TYPE status {edit}" for edit in edits))
    cluster.merge("b")
    rows(application, "SELECT count(*) FROM invoices", *(["DEALLOCATE add", PREPARE] if CONTROL else []))

    def add(value):
        try:
            return rows(application, f"EXECUTE add ({value})")[0][0]
        except psycopg2.Error as error:
            return error.pgcode

    expect([add("'held'"), add("'sent'::status")], ["held", "sent"], "what is stored for 'held' and 'sent'::status")


run(main)
