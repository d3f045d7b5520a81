"""A large transaction commits duplicates under a unique index, if a merge adds the index and it then rolls back to a savepoint.

Promise: a large transaction behaves as a small one across savepoints and swaps; writes that do not fit get 40001.
Trigger: an import of 20,000 rows holds one reference twice. Under a savepoint it renames one of the two. A merge adds
UNIQUE (account, reference). The import runs another statement, rolls back to the savepoint, and commits.
Right: 40001 or 23505, as a small transaction gets. Production never holds two rows with one unique value.
Control: the same with 100 rows.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, rows, run

ROWS = 100 if CONTROL else 20000


def main():
    cluster = Cluster(shards=2)
    cluster.sql(
        "production",
        "CREATE TABLE charges (account int, id int, reference text, PRIMARY KEY (account, id))",
        "INSERT INTO charges VALUES (2, 1, 'old')",
    )
    cluster.branch("unique", "ALTER TABLE charges ADD CONSTRAINT one_reference UNIQUE (account, reference)")
    importer = cluster.connect()
    rows(
        importer,
        "BEGIN",
        "INSERT INTO charges VALUES (1, 1, 'twice'), (1, 2, 'twice')",
        "SAVEPOINT tidy",
        "UPDATE charges SET reference = 'renamed' WHERE account = 1 AND id = 1",
        f"INSERT INTO charges SELECT 1, g, 'r' || g FROM generate_series(3, {ROWS}) g",
    )
    cluster.merge("unique")
    try:
        rows(importer, "SELECT count(*) FROM charges", "ROLLBACK TO SAVEPOINT tidy", "COMMIT")
    except psycopg2.Error as error:
        if error.pgcode not in ("40001", "23505"):
            raise
        print("refused:", error.pgcode)
    expect(len(cluster.sql("production", "SELECT 1 FROM pg_indexes WHERE indexname = 'one_reference'")), 1, "the index")
    twice = cluster.sql("production", "SELECT * FROM charges WHERE reference || '' = 'twice' ORDER BY id")
    if len(twice) > 1:
        raise Bug(f"production holds {twice} under UNIQUE (account, reference)")


run(main)
