"""A parameter that is declared as an enum loses that type. Where no column gives it back, it is compared and sorted as text.

Status: fixed
"""
from lib import CONTROL, compare_with_postgres, run

A, B = ("$1::status", "$2::status") if CONTROL else ("$1", "$2")
SETUP = [
    "CREATE TYPE status AS ENUM ('new', 'sent', 'paid')",
    "CREATE TABLE invoices (id int PRIMARY KEY, billed boolean)",
    "INSERT INTO invoices VALUES (1, NULL)",
]
CASES = [
    f"PREPARE a (status) AS UPDATE invoices SET billed = {A} >= 'sent'; EXECUTE a ('paid'); SELECT billed FROM invoices",
    f"PREPARE b (status, status) AS SELECT {A} < {B}, greatest({A}, {B}); EXECUTE b ('sent', 'paid')",
    f"PREPARE c (status) AS SELECT count(*) FROM invoices WHERE {A} BETWEEN 'new' AND 'paid'; EXECUTE c ('sent')",
    f"PREPARE d (status, status) AS SELECT s FROM (VALUES ({A}), ({B})) v (s) ORDER BY s; EXECUTE d ('sent', 'paid')",
]

run(lambda: compare_with_postgres(SETUP, CASES))
