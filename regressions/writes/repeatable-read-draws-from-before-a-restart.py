"""A REPEATABLE READ transaction draws a low value from a sequence after its RESTART has committed, on the same gateway.

Trigger: the transaction has its snapshot. Another client loads ids up to 1,000, restarts the sequence at 5,000, and draws from it.
Right: as in PostgreSQL, the transaction's next id is over 5,000, or it gets 40001. The control runs at READ COMMITTED.

Status: fixed
"""
import psycopg2
from lib import CONTROL, Cluster, expect, rows, run

INSERT = "INSERT INTO t VALUES (1, nextval('s'))"


def main():
    cluster = Cluster(memory="512MB")
    client, other = cluster.connect(), cluster.connect()
    rows(other, "CREATE SEQUENCE s", "CREATE TABLE t (tenant int, id bigint, PRIMARY KEY (tenant, id))", INSERT)
    rows(client, "BEGIN" if CONTROL else "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM t")
    rows(other, "INSERT INTO t SELECT 2, n FROM generate_series(2, 1000) n", "ALTER SEQUENCE s RESTART 5000", INSERT)
    try:
        rows(client, INSERT, "COMMIT")
    except psycopg2.errors.SerializationFailure:
        return
    expect(rows(other, "SELECT id FROM t GROUP BY id HAVING count(*) > 1"), [], "ids that two rows have")


run(main)
