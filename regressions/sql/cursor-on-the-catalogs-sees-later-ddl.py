"""A cursor shows what was there at its DECLARE, also if it reads the catalogs and calls a function with an effect.

Such a cursor starts at its first FETCH, and listed a table that was created in between.
The control leaves the call out. Right: only the first table, as in PostgreSQL.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run


def main():
    call = "true" if CONTROL else "nextval('s') > 0"
    found = Cluster(shards=1, memory="512MB").sql(
        "production",
        "CREATE SEQUENCE s; CREATE TABLE earlier (id int)",
        "BEGIN",
        f"DECLARE c CURSOR FOR SELECT relname, {call} FROM pg_class WHERE relname IN ('earlier', 'later')",
        "CREATE TABLE later (id int)",
        "FETCH ALL c",
    )
    expect(found, [("earlier", True)], "the cursor's rows")


run(main)
