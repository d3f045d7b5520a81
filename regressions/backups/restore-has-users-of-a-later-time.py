"""A restore to a moment at which a large transaction was draining has the users of the drain's end, not of then.

Users are added one after another during the COMMIT. In the control the transaction is small.

Status: fixed
"""
import shutil
import tempfile
import threading
import time
from datetime import datetime, timezone

from lib import CONTROL, PORT, Bug, Cluster, rows, run


def main():
    top = tempfile.mkdtemp(prefix="anabranch-store-")
    try:
        check(top)
    finally:
        shutil.rmtree(top, ignore_errors=True)


def check(location):
    old = Cluster(shards=1)
    db = old.connect()
    rows(db, "CREATE TABLE t (id int PRIMARY KEY, v text)", "CREATE INDEX ON t (v)")
    old.must("backup", "start", "--to", location)
    rows(db, "BEGIN", f"INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, {9 if CONTROL else 900000}) g")
    commit = threading.Thread(target=lambda: (rows(db, "COMMIT"), time.sleep(8 if CONTROL else 0)))
    commit.start()
    began, added = time.time(), {}
    while commit.is_alive():
        name = f"user{len(added)}"
        added[name] = time.time()
        old.must("user", "add", name, "--role", "developer")
    print(f"the commit took {time.time() - began:.1f} s")
    at = datetime.fromtimestamp((began + time.time()) / 2, timezone.utc).isoformat()
    old.must("backup", "stop")
    old.kill()
    new = Cluster(shards=1, port=PORT + 50)
    moment = new.must("restore", "--from", location, "--at", at)["at"]
    seconds = datetime.fromisoformat(moment.replace("Z", "+00:00")).timestamp()
    users = str(new.must("user", "list"))
    late = {
        name: round(when - seconds, 1) for name, when in added.items() if when > seconds + 1 and repr(name) in users
    }
    if late:
        raise Bug(f"the restore of {moment} has users who were added so many seconds later: {late}")


run(main)
