"""Promise: currval in RETURNING shows the value that its own row's SET drew, as in PostgreSQL.

Trigger: the currval is in a subquery that also reads the new row. The control's is outside it.

Status: fixed
"""
from lib import CONTROL, compare_with_postgres, run

VALUE = "currval('s') - (SELECT t.n)" if CONTROL else "(SELECT currval('s') - t.n)"
SETUP = ["CREATE SEQUENCE s", "CREATE TABLE t (id int PRIMARY KEY, n bigint)", "INSERT INTO t VALUES (1), (2), (3)"]

run(lambda: compare_with_postgres(SETUP, [f"UPDATE t SET n = nextval('s') RETURNING {VALUE}"]))
