"""Promise: a statement that worked in the last release goes on working, unless the changelog says otherwise.

Trigger: a subquery that is computed once and draws a value, in forms that 0.4.0 answered as PostgreSQL does.
Right: the same rows. The control draws nothing.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run

CASES = [
    "WITH n AS (SELECT nextval('s') x) INSERT INTO t SELECT 1, x FROM n "
    "ON CONFLICT (id) DO UPDATE SET v = coalesce(t.v, (SELECT x FROM n)) RETURNING id",
    "SELECT id FROM t WHERE (id, v) >= ((SELECT id FROM t ORDER BY random() LIMIT 1), 0)",
    "SELECT 1 WHERE (SELECT id FROM t ORDER BY random() LIMIT 1) < ALL (ARRAY[8, 9])",
]


def main():
    client = Cluster().connect()
    rows(client, "CREATE TABLE t (id int PRIMARY KEY, v bigint)", "CREATE SEQUENCE s", "INSERT INTO t VALUES (1, 1)")
    refused = 0
    for case in CASES:
        try:
            assert rows(client, case.replace("nextval('s')", "5").replace("random()", "v") if CONTROL else case)
        except psycopg2.errors.FeatureNotSupported as error:
            refused += 1
            print(f"{case}\n    {error.diag.message_primary}")
    if refused:
        raise Bug(f"{refused} of {len(CASES)} statements are refused")


run(main)
