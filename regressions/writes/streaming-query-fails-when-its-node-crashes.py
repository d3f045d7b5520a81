"""For a lone statement, a failover costs time and gives no error.

Trigger: a COPY TO of 60 MB has sent its first rows when its shard's leader is killed.
Right: all rows arrive.
With `control` no node is killed.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run

ROWS = 30_000


class Sink:
    """Counts rows, and kills the leader at the first."""

    def __init__(self, cluster):
        self.cluster, self.rows = cluster, 0

    def write(self, _):
        self.rows += 1
        if self.rows == 1 and not CONTROL:
            self.cluster.kill(self.cluster.leader())


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, words text)",
        f"INSERT INTO t SELECT n, repeat('w', 2000) FROM generate_series(1, {ROWS}) n",
    )
    sink = Sink(cluster)
    try:
        cluster.connect().cursor().copy_expert("COPY t TO STDOUT", sink)
    except psycopg2.errors.SerializationFailure as error:
        raise Bug(f"the query failed after {sink.rows} rows: {error}") from None
    expect(sink.rows, ROWS, "the rows")


run(main)
