"""Promise: for a lone statement, a failover costs time and gives no error.

Trigger: the shard's node is killed and started again when a COPY outside any block has sent over 2 GB.
Right: all its rows are stored. In the control nothing is killed. It needs about 15 GB of disk.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Bug, Cluster, expect, run

ROWS, FAULT_AT = 24_000, 23_000


def main():
    cluster = Cluster(shards=1, memory="1GB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, body text)")

    class Source:
        sent = 0

        def read(self, _):
            self.sent += 1
            if self.sent == FAULT_AT and not CONTROL:
                cluster.kill("production-1")
                cluster.start("production-1")
            return f"{self.sent}\t{'x' * 100_000}\n" if self.sent <= ROWS else ""

    try:
        cluster.connect().cursor().copy_expert("COPY t FROM STDIN", Source())
    except psycopg2.Error as error:
        raise Bug(f"the COPY failed with {error.pgcode}: {error}")
    expect(cluster.sql("production", "SELECT count(*) FROM t"), [(ROWS,)], "the rows")


run(main)
