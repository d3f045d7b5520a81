"""`backup status` is wrong in both directions about the damage that `backup verify` found.

After a restart of the catalog it offers the damaged times with no problem. And a new, sound backup in the emptied
location is given the old one's problem. The control damages nothing.

Status: fixed
"""
import glob
import os
import shutil
import tempfile
import time

from lib import CONTROL, Bug, Cluster, run, until


def main():
    top = tempfile.mkdtemp(prefix="anabranch-store-")
    try:
        check(f"{top}/billing")
    finally:
        shutil.rmtree(top, ignore_errors=True)


def check(location):
    cluster, wrong = Cluster(shards=1), []
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    first = cluster.must("backup", "start", "--to", location)["earliest"]
    if not CONTROL:
        pieces = sorted(glob.glob(f"{location}/shard-0/bases/*/*"), key=os.path.getmtime)
        os.remove(max(pieces[:-1], key=os.path.getsize))
    assert cluster.cli("backup", "verify")[0] == (0 if CONTROL else 4)
    print("after verify:", cluster.must("backup", "status"))
    cluster.kill("catalog-1")
    cluster.start("catalog-1")
    until(lambda: cluster.cli("backup", "status")[0] == 0, 60, "no catalog")
    time.sleep(6)
    status = cluster.must("backup", "status")
    if not CONTROL and "problem" not in status and status["earliest"] == first:
        wrong.append(f"no time can be restored, and after a restart of the catalog the status is {status}")
    cluster.cli("backup", "verify")
    cluster.cli("backup", "stop")
    shutil.rmtree(location)
    status = cluster.must("backup", "start", "--to", location)
    cluster.must("backup", "verify")
    if "problem" in status:
        wrong.append(f"a new and sound backup has the problem {status['problem']!r}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
