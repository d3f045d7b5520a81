"""For a lone statement outside a transaction block, a failover costs time and gives no error.

Trigger: a lone COPY has sent 5,000 rows, and has been idle for 2 s, when one of three replicas, the leader, is killed. No merge runs.
Right: the COPY loads all its rows.
The control kills a follower.

Status: fixed
"""

import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run


ROWS = 5000


class Source:
    def __init__(self, fault):
        self.parts, self.fault = ["".join(f"{n}\t{'x' * 100}\n" for n in range(ROWS))], fault

    def read(self, _):
        if self.parts:
            return self.parts.pop()
        time.sleep(2)
        self.fault()
        return ""


def main():
    cluster = Cluster(shards=1, replicas=3)
    cluster.sql("production", "CREATE TABLE charges (id int PRIMARY KEY, memo text)")

    def fault():
        leader = cluster.leader()
        cluster.kill(next(f"production-{n}" for n in (1, 2, 3) if (f"production-{n}" == leader) != CONTROL))

    try:
        cluster.connect().cursor().copy_expert("COPY charges FROM STDIN", Source(fault))
    except psycopg2.errors.SerializationFailure as error:
        raise Bug(f"the lone COPY failed with 40001: {error.diag.message_primary}")
    expect(cluster.sql("production", "SELECT count(*) FROM charges"), [(ROWS,)], "rows")


run(main)
