"""A cluster that has no branch and never had a table cannot be restored into, if it once had a branch.

Status: fixed
"""
import shutil
import tempfile

from lib import CONTROL, PORT, Bug, Cluster, expect, run


def main():
    top = tempfile.mkdtemp(prefix="anabranch-store-")
    try:
        old = Cluster(shards=1)
        old.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        old.must("backup", "start", "--to", top)
        old.must("backup", "stop")
        old.kill()
        new = Cluster(shards=1, port=PORT + 50)
        if not CONTROL:
            new.branch("smoke")
            new.must("branch", "drop", "smoke")
        code, answer = new.cli("restore", "--from", top)
        if code:
            raise Bug(f"the restore exited {code}: {answer}")
        expect(new.sql("production", "SELECT * FROM t"), [(1,)], "restored rows")
    finally:
        shutil.rmtree(top, ignore_errors=True)


run(main)
