"""A node of 0.3.0 whose replica's folder is a link to another disk cannot be upgraded.

The other disk is a folder in /dev/shm. The control leaves the replica where it is.

Status: fixed
"""
import os
import shutil
import tempfile

from lib import CONTROL, HOME, Bug, Cluster, expect, released, run


def main():
    cluster = Cluster(shards=1, memory="512MB", home=released("0.3.0"))
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v text)")
    connection = cluster.connect()
    for row in range(60):
        connection.cursor().execute("INSERT INTO t VALUES (%s, %s)", (row, os.urandom(500_000).hex()))
    cluster.must("down")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as disk:
        if not CONTROL:
            replica = f"{cluster.data('production-1')}/shard-0"
            os.symlink(shutil.move(replica, disk), replica)
        cluster.home = HOME
        try:
            code, answer = cluster.cli("up")
            if code:
                raise Bug(f"the cluster does not start: {answer}")
            expect(cluster.sql("production", "SELECT count(*) FROM t"), [(60,)], "the rows")
        finally:
            cluster.kill()


run(main)
