"""A production node whose clock is a day ahead for three seconds deletes its shards' whole change log.

The entries that the backup had not yet saved go too, so it has a gap, and no branch can show an earlier time.
Only that node's wall clock is changed. Needs gcc.

Status: fixed
"""
import datetime
import threading
import time

from clocks import Clock
from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster = Cluster()
    clock = Clock(cluster, "production-1")
    cluster.sql("production", "CREATE TABLE t (id serial PRIMARY KEY, v int)")
    done = threading.Event()

    def write():
        connection = cluster.connect()
        while not done.wait(0.02):
            rows(connection, "INSERT INTO t (v) VALUES (1)")

    threading.Thread(target=write, daemon=True).start()
    cluster.must("backup", "start", "--to", f"{cluster.dir}/backup")
    earliest = cluster.must("backup", "status")["earliest"]
    before = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(2)
    clock.set_ahead(0 if CONTROL else 25 * 3600)
    time.sleep(3)
    clock.set_ahead(0)
    time.sleep(10)
    done.set()
    wrong = [
        f"the backup has a gap ({entry['detail']})"
        for entry in cluster.must("audit")["entries"]
        if entry["action"] == "backup.gap"
    ]
    print("earliest:", earliest, "then", cluster.must("backup", "status")["earliest"])
    code, answer = cluster.cli("branch", "create", "before", "--at", before)
    if code:
        wrong.append(f"a branch of under a minute ago is refused: {answer}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
