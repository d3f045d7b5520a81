"""After `setval` past the loaded rows, a new connection to another gateway gets an id that a loaded row has.

Trigger: one insert through the second gateway, whose connection is then closed. Rows are loaded with their own ids, and `setval` follows.
Right: as in PostgreSQL, a connection made after the `setval` gets a higher id. The control uses one gateway.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(gateways=2, memory="512MB")

    def insert():
        client = cluster.connect(gateway=1 if CONTROL else 2)
        rows(client, "INSERT INTO t (tenant) VALUES (1)")
        client.close()

    cluster.sql("production", "CREATE TABLE t (tenant int, id serial, PRIMARY KEY (tenant, id))")
    insert()
    cluster.sql(
        "production",
        "INSERT INTO t SELECT 2, n FROM generate_series(2, 1000) n",
        "SELECT setval(pg_get_serial_sequence('t', 'id'), max(id)) FROM t",
    )
    insert()
    expect(cluster.sql("production", "SELECT id FROM t GROUP BY id HAVING count(*) > 1"), [], "ids that two rows have")


run(main)
