"""After SET has drawn from a sequence, currval in RETURNING shows the last row's value, not its own row's.

Trigger: the currval is in a subquery's WITH, or its sequence depends on the row. The control's is in a plain subquery.

Status: fixed
"""
from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE SEQUENCE s",
    "CREATE TABLE t (id int PRIMARY KEY, n bigint, name text DEFAULT 's')",
    "INSERT INTO t VALUES (1), (2), (3)",
]
VALUES = (
    ["(SELECT currval('s') - t.n)"]
    if CONTROL
    else ["(WITH w AS (SELECT currval('s') - t.n AS c) SELECT c FROM w)", "currval(name) - n"]
)

run(lambda: compare_with_postgres(SETUP, [f"UPDATE t SET n = nextval('s') RETURNING {value}" for value in VALUES]))
