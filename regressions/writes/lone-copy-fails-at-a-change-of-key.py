"""Without a fault, a valid write outside a transaction never fails because of a merge.

Trigger: a merge gives a table another primary key while a lone COPY into it is sending rows, which fit both keys.
Right: the COPY stores all its rows.
With `control` the merge only adds a column.

Status: fixed, checked
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run

REKEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, code)"


class Source:
    """Gives rows, and merges when half have been sent."""

    def __init__(self, cluster):
        self.cluster, self.parts = cluster, iter(range(8))

    def read(self, _):
        part = next(self.parts, None)
        if part == 4:
            self.cluster.merge("b")
        return "" if part is None else "".join(f"{n}\t{n}\t{n}\n" for n in range(part * 20_000, (part + 1) * 20_000))


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int, k int, code int NOT NULL, PRIMARY KEY (id, k))")
    cluster.branch("b", "ALTER TABLE t ADD note text" if CONTROL else REKEY)
    try:
        cluster.connect().cursor().copy_expert("COPY t (id, k, code) FROM STDIN", Source(cluster))
    except psycopg2.errors.SerializationFailure as error:
        raise Bug(f"the COPY failed: {error}") from None
    expect(cluster.sql("production", "SELECT count(*) FROM t"), [(160_000,)], "the rows")


run(main)
