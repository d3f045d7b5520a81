"""A restore to a time in an outage of the store succeeds without any write of that outage, though the backup has their log.

Trigger: the backup's folder is away for 30 s while a row is written each second, and the catalog restarts at the end of that.
`backup status` then shows no gap. The restore asks for the time of the last row.
Right: it has the rows, give or take a few seconds, or is refused as a gap is. The control does not restart the catalog.

Status: fixed
"""
import os
import signal
import time
from datetime import datetime, timezone

from lib import CONTROL, PORT, Bug, Cluster, run, until


def main():
    old = Cluster(shards=1, memory="512MB")
    location = f"{old.dir}/share/billing"
    os.mkdir(f"{old.dir}/share")
    old.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    old.must("backup", "start", "--to", location)
    os.rename(f"{old.dir}/share", f"{old.dir}/away")
    for n in range(30):
        old.sql("production", f"INSERT INTO t VALUES ({n})")
        time.sleep(1)
    wanted = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    if not CONTROL:
        old.kill("catalog-1", signal.SIGTERM)
        old.start("catalog-1")
    os.rename(f"{old.dir}/away", f"{old.dir}/share")
    time.sleep(8)
    status = until(
        lambda: (s := old.must("backup", "status")).get("latest", "") > wanted and s, 60, "the backup does not go on"
    )
    old.kill()
    new = Cluster(shards=1, memory="512MB", port=PORT + 50)
    code, answer = new.cli("restore", "--from", location, "--at", wanted)
    assert code == 0 or not CONTROL, answer
    if code == 0 and (count := new.sql("production", "SELECT count(*) FROM t")[0][0]) < 20:
        raise Bug(f"restore --at {wanted} exited 0 with {count} of 30 rows: {answer}; the status was {status}")


run(main)
