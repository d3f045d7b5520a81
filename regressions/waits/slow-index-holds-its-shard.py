"""One row's expression does not keep other clients from their shard.

Trigger: a row of 3.5 KB is inserted under an index on a regular expression that is quadratic on it.
Right: no other write waits for a second. The control indexes a generated column with that expression.

Status: open, unchecked
"""

from lib import CONTROL, Cluster, run
from timing import Probes

CUT = "md5(regexp_replace(body, '(a*b|a)', 'x', 'g'))"


def main():
    cluster = Cluster(shards=1)
    generated = f", cut text GENERATED ALWAYS AS ({CUT}) STORED" if CONTROL else ""
    cluster.sql(
        "production",
        f"CREATE TABLE notes (id int PRIMARY KEY, body text{generated})",
        f"CREATE UNIQUE INDEX ON notes (id, {'cut' if CONTROL else CUT})",
    )
    with Probes(cluster) as probes:
        slowest = probes.slowest_beside(
            "the insert", lambda: cluster.sql("production", "INSERT INTO notes VALUES (1, repeat('a', 3500))")
        )
    probes.require(1000, slowest)


run(main)
