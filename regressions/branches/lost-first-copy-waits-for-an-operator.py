"""A branch shard that has a majority of its replicas answers again with no operator.

Trigger: the only replica that has the first seed dies for good, and production's checkpoint is gone too.
A failpoint keeps the other two from copying until then.
Right: they take a new seed, and the branch answers with its own writes. With `control` the checkpoint stays.

Status: fixed
"""

import glob
import os
import shutil
import tempfile

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run, until


def main():
    with tempfile.TemporaryDirectory() as folder:
        os.environ["ANABRANCH_FAILPOINTS"] = folder
        open(f"{folder}/seed.filling.all", "w").close()
        cluster = Cluster(shards=1, replicas=3, memory="512MB")
        cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)")
        cluster.branch("b", "DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (3)")
        only = cluster.leader("branch")
        cluster.kill(only)
        if not CONTROL:
            for lent in glob.glob(f"{cluster.dir}/data/production-?/shard-0/role/lent"):
                shutil.rmtree(lent)
        os.remove(f"{folder}/seed.filling.all")

        def shown():
            try:
                return cluster.sql("b", "SELECT id FROM t ORDER BY id")
            except psycopg2.Error:
                return None

        try:
            expect(until(shown, 120, "no answer"), [(2,), (3,)], "the branch's rows")
        except TimeoutError:
            raise Bug("the branch has not answered for 2 minutes") from None
        cluster.start(only)
        cluster.all_up()
        cluster.must("branch", "verify", "b")


run(main)
