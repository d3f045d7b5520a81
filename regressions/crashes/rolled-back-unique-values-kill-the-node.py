"""A node stays within its memory, and a transaction that needs too much gets 53200.

Trigger: an import puts each batch under a savepoint. Many batches meet a duplicate in their last row, and are
rolled back. The table has a unique
column. The transaction never holds more than one batch, of 3 MB.
Right: it commits its one good row, or gets 53200. Production's node lives.
The control's index is not unique.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Bug, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1)
    client = cluster.connect()
    rows(
        client,
        "CREATE TABLE pages (id int PRIMARY KEY, url text)",
        f"CREATE {'' if CONTROL else 'UNIQUE'} INDEX ON pages (url)",
        "BEGIN",
        "INSERT INTO pages VALUES (0, 'good')",
    )
    for batch in range(150):
        try:
            rows(
                client,
                "SAVEPOINT batch",
                f"INSERT INTO pages SELECT n % 1500, repeat('x', 2000) || n || '/{batch}' FROM generate_series(1, 1500) n",
            )
        except psycopg2.errors.UniqueViolation:
            rows(client, "ROLLBACK TO batch", "RELEASE batch")
        except psycopg2.errors.OutOfMemory:
            return
        except psycopg2.Error as error:
            with open(f"{cluster.dir}/logs/production-1.log") as log:
                if "OutOfMemoryError" in log.read():
                    raise Bug(
                        f"production-1 died of OutOfMemoryError after {batch} rolled-back batches ({error.pgcode})"
                    )
            raise
    expect(rows(client, "COMMIT", "SELECT id FROM pages"), [(0,)], "the rows")


run(main)
