"""Promise: a branch edit must not stall the stream. A node's work does not grow with a table. A branch may write 2,000,000 rows.

Trigger: one branch has deleted 1,000,000 rows of a table. Another merges a new primary key for it. There is no fault.
Right: a third branch goes on answering reads of another table. In the control the first branch has deleted 1,000 rows.

Status: fixed
"""

import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (a int, id int, code uuid NOT NULL, PRIMARY KEY (a, id))",
        "CREATE TABLE u (id int PRIMARY KEY)",
        "INSERT INTO t SELECT 1, n, md5(n::text)::uuid FROM generate_series(1, 1100000) n",
    )
    cluster.branch("old", f"DELETE FROM t WHERE id <= {1000 if CONTROL else 1000000}")
    cluster.branch("other")
    cluster.branch("rekey", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)")
    other = cluster.connect("other")
    cluster.merge("rekey", "--keep", "0")
    longest, end = 0, time.time() + 25
    while time.time() < end:
        start = time.time()
        try:
            rows(other, "SELECT * FROM u WHERE id = 1")
        except psycopg2.Error as error:
            raise Bug(
                f"a read of another table on another branch gave {error.pgcode} after {time.time() - start:.0f} s"
            )
        longest = max(longest, time.time() - start)
        time.sleep(0.05)
    print(f"longest read: {longest:.2f} s")
    if longest > 5:
        raise Bug(f"a read of another table on another branch took {longest:.0f} s")


run(main)
