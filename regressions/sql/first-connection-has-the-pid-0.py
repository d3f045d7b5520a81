"""Promise: a supported statement gives PostgreSQL's result.

Trigger: the first connection that a gateway accepts asks for `pg_backend_pid()`.
Right: a positive number. Here it is 0, which libpq also gives for a connection that is not open.
Cause: `Listener` counted connections from 0.
In the control another connection comes first.

Status: fixed, checked
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    if CONTROL:
        cluster.connect().close()
    expect(cluster.sql("production", "SELECT pg_backend_pid() > 0"), [(True,)], "whether the id is positive")


run(main)
