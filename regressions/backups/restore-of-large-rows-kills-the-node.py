"""A sound backup whose log holds large rows cannot be restored on nodes of the same size: they run out of memory.

Rows of 7 MB (the limit is 8 MB) were written one at a time. The restore replays all shards' logs at once.
In the control the rows are in the base, and not in the log.

Status: fixed
"""
import shutil
import tempfile
import threading
import time

from lib import CONTROL, PORT, Bug, Cluster, expect, rows, run

SHARDS = 16


def main():
    top = tempfile.mkdtemp(prefix="anabranch-store-")
    try:
        check(f"{top}/billing")
    finally:
        shutil.rmtree(top, ignore_errors=True)


def check(location):
    old = Cluster(shards=SHARDS)
    db = old.connect()
    rows(db, "CREATE TABLE files (id int PRIMARY KEY, n int, body text)")
    for key in range(48):
        rows(db, f"INSERT INTO files VALUES ({key}, 0, repeat('x', 7000000))")
    if not CONTROL:
        old.must("backup", "start", "--to", location)
    for key in range(48):
        rows(db, f"UPDATE files SET n = 1 WHERE id = {key}")
        time.sleep(0.5)
    old.must("backup", "start", "--to", location)
    old.must("backup", "stop")
    old.must("backup", "verify")
    old.close()
    new = Cluster(shards=SHARDS, port=PORT + 50)
    answer = []
    restore = threading.Thread(target=lambda: answer.append(new.cli("restore", "--from", location)), daemon=True)
    restore.start()
    deaths = 0
    while restore.is_alive() and deaths < 3:
        time.sleep(0.5)
        if not new.pids("production-1"):
            deaths += 1
            new.cli("start-node", "production-1")
    if deaths:
        with open(f"{new.dir}/logs/production-1.log") as log:
            reason = [line.strip() for line in log if "OutOfMemory" in line][:1]
        raise Bug(f"the new node died {deaths} times ({reason}), and the restore gave {answer or 'no answer'}")
    expect(answer[0][0], 0, f"the restore's exit code, with {answer}")
    expect(new.sql("production", "SELECT sum(n) FROM files"), [(48,)], "restored rows")


run(main)
