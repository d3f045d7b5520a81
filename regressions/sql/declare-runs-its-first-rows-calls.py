"""DECLARE runs the calls of its first row. PostgreSQL runs none before a FETCH.

The control fetches that row.

Status: fixed
"""
from lib import CONTROL, compare_with_postgres, run

FETCH = "FETCH 1 FROM c;" if CONTROL else ""
CASE = f"BEGIN; DECLARE c CURSOR FOR SELECT nextval('s'); {FETCH} SELECT nextval('s')"

run(lambda: compare_with_postgres(["CREATE SEQUENCE s"], [CASE], may_refuse=False))
