"""A restore never ends, and leaves the cluster unusable, if a shard's replicas are refilled in turn while it runs.

Promise: a restore goes on through faults, and one that fails leaves the cluster empty. A lost disk "needs only a
start", while no more than a minority of a shard's disks is lost at once.
Trigger: shard 0 has been rebuilt, while shard 1 still waits for a file. The three nodes get empty disks one after another,
and the whole cluster is up between any two. The control restarts them with their disks.

Status: fixed
"""
import shutil
import subprocess
import threading
import time
from pathlib import Path

from lib import CONTROL, HOME, PORT, Bug, Cluster, expect, run, until
from s3 import Store

flowing = threading.Event()


class SlowForOneBase(Store):
    def get(self, key):
        if key in self.objects and "shard-1/" in key and "/log/" not in key:
            flowing.wait()
        return super().get(key)


def main():
    flowing.set()
    store = SlowForOneBase(PORT + 49).location
    source = Cluster(memory="512MB")
    source.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    source.must("backup", "start", "--to", store)
    source.must("backup", "stop")
    source.kill()
    flowing.clear()

    new = Cluster(replicas=3, memory="512MB", port=PORT + 50)
    nodes = [f"production-{i}" for i in (1, 2, 3)]
    restore = subprocess.Popen([f"{HOME}/anabranch", "restore", "--from", store, "--dir", new.dir])
    try:
        logs = [Path(new.dir, "logs", f"{node}.log") for node in nodes]
        until(lambda: all("Shard 0 fetched" in log.read_text() for log in logs), 90, "shard 0 was not rebuilt")
        time.sleep(3)
        for node in nodes:
            new.kill(node)
            if not CONTROL:
                shutil.rmtree(new.data(node))
            new.start(node)
            new.all_up()
            time.sleep(2)
        flowing.set()
        restore.wait(90)
    except subprocess.TimeoutExpired:
        problems = {node["id"]: node["problem"] for node in new.nodes() if node.get("problem")}
        again = new.cli("restore", "--from", store, "--at", "1s")
        raise Bug(f"the restore does not end; the nodes say {problems}; starting over gives {again}")
    finally:
        restore.kill()
    expect(restore.returncode, 0, "the restore's exit code")
    expect(new.sql("production", "SELECT count(*) FROM t"), [(100,)], "the rows")


run(main)
