"""Promise: up to a limit a statement works; past it, it gets the stated error and changes nothing.

Trigger: one transaction of 45 KB makes 1,000 indexes on `at AT TIME ZONE zone`, where the zone is a column.
Right: it works, as in 0.2.0, or gets 54000. Here the catalog runs out of heap and ends, and the client gets 40003 after 30 s.
Cause: `IndexZones.record` puts the rules of all regions, about 140 KB, into each such call. `ConstantBudget` does not count them,
and `SchemaLimit.heapOf` encodes every copy before it can refuse.
In the control the zone is a literal.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1)
    zone = "'Europe/Paris'" if CONTROL else "zone"
    table = "CREATE TABLE t (id int PRIMARY KEY, at timestamptz, zone text);"
    try:
        cluster.sql("production", table + f"CREATE INDEX ON t ((at AT TIME ZONE {zone}));" * 1000)
    except psycopg2.Error as error:
        expect(
            (error.pgcode, bool(cluster.pids("catalog-1"))), ("54000", True), "the error, and whether the catalog runs"
        )


run(main)
