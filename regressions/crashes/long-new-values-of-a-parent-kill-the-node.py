"""A node stays within its memory, and a transaction that needs too much gets 53200.

Trigger: one UPDATE gives 500 rows a referenced value of 100 KB, which is within the 128 KB of an index entry. That
is 50 MB in all. 16 empty tables
reference the column.
Right: it succeeds or gets 53200. Production's node lives.
The control has no foreign keys.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster(shards=1)
    client = cluster.connect()
    key = "" if CONTROL else "REFERENCES parents (code)"
    rows(
        client,
        "CREATE TABLE parents (id int PRIMARY KEY, code text UNIQUE)",
        ";".join(f"CREATE TABLE child_{n} (id int PRIMARY KEY, code text {key})" for n in range(16)),
        "INSERT INTO parents SELECT n, n FROM generate_series(1, 500) n",
    )
    try:
        rows(client, "UPDATE parents SET code = code || repeat('x', 100000)")
    except psycopg2.errors.OutOfMemory:
        pass
    except psycopg2.Error as error:
        with open(f"{cluster.dir}/logs/production-1.log") as log:
            if "OutOfMemoryError" in log.read():
                raise Bug(f"production-1 died of OutOfMemoryError, and the UPDATE got {error.pgcode}")
        raise


run(main)
