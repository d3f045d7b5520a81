"""A restore does not check that the new cluster can hold the schema, and its node runs out of memory.

Promise: a schema that is too large gives `54000`, a node stays within `memory`, and no node dies (limits.md). A
restore needs only an unused cluster "with as many shards", and one that fails "leaves the cluster empty".
Trigger: 3,500 tables on 8 shards, backed up from a node of 3GB, are restored into one of 512MB.
Right: the restore is refused with the reason, or succeeds. The control restores into a node of 3GB.

Status: fixed
"""
import subprocess
import time
from pathlib import Path

from lib import CONTROL, HOME, PORT, Bug, Cluster, expect, run

COLUMNS = ", ".join(f"c{i} int" for i in range(29))


def main():
    source = Cluster(shards=8, memory="3GB")
    location = f"{source.dir}/backup"
    for first in range(0, 3500, 500):
        tables = range(first, first + 500)
        source.sql("production", "".join(f"CREATE TABLE t{i} (id int PRIMARY KEY, {COLUMNS});" for i in tables))
    source.sql("production", "INSERT INTO t0 (id) SELECT generate_series(1, 100)")
    source.must("backup", "start", "--to", location)
    source.must("backup", "stop")
    source.kill()

    new = Cluster(shards=8, memory="3GB" if CONTROL else "512MB", port=PORT + 50)
    restore = subprocess.Popen([f"{HOME}/anabranch", "restore", "--from", location, "--dir", new.dir])

    def watch(seconds):
        end = time.time() + seconds
        while restore.poll() is None and new.pids("production-1") and time.time() < end:
            time.sleep(1)
        return Path(new.dir, "logs", "production-1.log").read_text().count("Terminating due to java.lang.OutOfMemory")

    try:
        if watch(240):
            new.cli("start-node", "production-1")
            deaths = watch(120)
            raise Bug(
                f"production-1 ran out of memory in {deaths} of 2 starts; the restore's exit code: {restore.poll()}"
            )
        assert restore.poll() is not None, "the restore did not end"
    finally:
        restore.kill()
    if restore.returncode == 0:
        expect(new.sql("production", "SELECT count(*) FROM t0"), [(100,)], "the rows")
    else:
        assert not CONTROL


run(main)
