"""A WITH that deletes a parent and inserts it again fails a child's SET DEFAULT to that parent.

PostgreSQL acts and checks when the whole statement ends. In the control the default is another parent.

Status: fixed
"""
from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "SET anabranch.placement = 'single'",
    "CREATE TABLE parent (id int PRIMARY KEY)",
    f"CREATE TABLE child (id int PRIMARY KEY, p int DEFAULT {2 if CONTROL else 1}"
    " REFERENCES parent ON DELETE SET DEFAULT)",
    "INSERT INTO parent VALUES (1), (2)",
    "INSERT INTO child VALUES (1, 1)",
]
CASE = (
    "WITH gone AS (DELETE FROM parent WHERE id = 1 RETURNING id) INSERT INTO parent SELECT id FROM gone;"
    "SELECT * FROM child"
)

run(lambda: compare_with_postgres(SETUP, [CASE], may_refuse=False))
