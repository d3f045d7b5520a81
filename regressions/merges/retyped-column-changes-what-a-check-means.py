"""After ALTER ... TYPE, PostgreSQL keeps the casts that a check or an index was made with, and the product types the
expression afresh. So numeric to bigint turns `refunded / paid` into integer division: the check lets in rows that it
refused before the merge, and a unique index refuses rows that it took. The control converts to another numeric.

Status: fixed
"""
import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run

TABLE = [
    "CREATE TABLE refunds (shop int, id int, paid int, refunded numeric(12), PRIMARY KEY (shop, id), CHECK (refunded / paid <= 1))",
    "CREATE UNIQUE INDEX ON refunds (shop, (refunded / 100))",
    "INSERT INTO refunds VALUES (1, 1, 100, 50)",
]
KIND = "numeric(18)" if CONTROL else "bigint"
EDIT = f"ALTER TABLE refunds ALTER refunded TYPE {KIND}"


def outcomes(connection):
    found = []
    for row in ("2, 2, 100, 199", "1, 3, 100, 60"):
        try:
            rows(connection, f"INSERT INTO refunds VALUES ({row})")
            found.append("stored")
        except psycopg2.Error as error:
            found.append(error.pgcode)
    return found


def main():
    cluster, postgres = Cluster(shards=1, memory="512MB"), Postgres().connect()
    cluster.sql("production", *TABLE)
    cluster.branch("cents", EDIT)
    cluster.merge("cents")
    rows(postgres, *TABLE, EDIT)
    expect(outcomes(cluster.connect()), outcomes(postgres), "refunding 199 of 100, and 60 beside 50")


run(main)
