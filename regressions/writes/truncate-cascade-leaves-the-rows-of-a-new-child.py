"""TRUNCATE deletes every row, and with CASCADE those of the referencing tables too, as in PostgreSQL.

In the transaction that creates the tables, TRUNCATE ... CASCADE empties only the table that it names. If the parents
are then loaded again, the old children commit under the new parents. The control commits the tables first.

Status: fixed
"""
import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run

PARTS = [
    "CREATE TABLE plans (id int PRIMARY KEY, name text);"
    " CREATE TABLE prices (id int PRIMARY KEY REFERENCES plans, cents int);"
    " INSERT INTO plans VALUES (1, 'sample'); INSERT INTO prices VALUES (1, 0)",
    "TRUNCATE plans CASCADE; INSERT INTO plans VALUES (1, 'gold')",
]


def outcome(connection):
    try:
        rows(connection, *(PARTS if CONTROL else ["; ".join(PARTS)]))
    except psycopg2.errors.FeatureNotSupported:
        return []
    return rows(connection, "SELECT name, cents FROM prices JOIN plans USING (id)")


def main():
    expect(outcome(Cluster().connect()), outcome(Postgres().connect()), "the prices after TRUNCATE plans CASCADE")


run(main)
