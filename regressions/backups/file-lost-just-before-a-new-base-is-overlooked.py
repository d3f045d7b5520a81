"""A backup overlooks a file that its store lost shortly before a new base, and offers times that cannot be restored.

Promise: any time from `earliest` to `latest` restores. If "the store loses files that the newest moment needs", there
is a gap, and `earliest` moves past it (backups.md).
Trigger: the store loses the newest log file less than 30 s before the next base is whole, which `--keep 50s` brings after
25 s. The control keeps 7 days, so that no base is due.

Status: fixed
"""
import threading
import time
from datetime import datetime
from pathlib import Path

from lib import CONTROL, PORT, Bug, Cluster, rows, run, until


def main():
    cluster = Cluster(shards=1, memory="512MB")
    store = Path(cluster.dir, "backup")
    connection = cluster.connect()
    rows(connection, "CREATE TABLE t (id serial PRIMARY KEY)")
    ended = threading.Event()

    def write():
        while not ended.wait(0.1):
            rows(connection, "INSERT INTO t DEFAULT VALUES")

    threading.Thread(target=write, daemon=True).start()
    cluster.must("backup", "start", "--to", str(store), "--keep", "7d" if CONTROL else "50s")
    time.sleep(10)
    max(store.glob("shard-0/log/*/[0-9]*")).unlink()
    time.sleep(4)
    later = datetime.utcnow()
    until(lambda: len(list(store.glob("generations/[0-9]*"))) > 1, 90, "no second base")
    time.sleep(35)
    ended.set()
    status = cluster.must("backup", "stop")
    cluster.kill()

    if datetime.fromisoformat(status["earliest"][:19]) > later:
        return
    new = Cluster(shards=1, memory="512MB", port=PORT + 50)
    code, answer = new.cli("restore", "--from", str(store), "--at", f"{later.isoformat()}Z")
    if code:
        raise Bug(f"the backup offers {status}, but a restore to {later} gives: {answer['message']}")


run(main)
