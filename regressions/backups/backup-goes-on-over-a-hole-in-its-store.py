"""A backup whose folder falls back by some seconds goes on with a clean status, and no later time can ever be restored.

Trigger: the folder is replaced by a copy that is 8 s old, as when a file server fails over to its asynchronous replica.
Right: the backup mends the hole or sends a new base, or `backup status` names a problem. The control keeps the folder.

Status: fixed
"""
import os
import subprocess
import time

from lib import CONTROL, PORT, Bug, Cluster, expect, run


def main():
    old = Cluster(shards=1, memory="512MB")
    location = f"{old.dir}/mnt/billing"

    def mount(folder):
        os.symlink(f"{old.dir}/{folder}", f"{old.dir}/next")
        os.replace(f"{old.dir}/next", f"{old.dir}/mnt")

    def write(seconds):
        for _ in range(seconds):
            old.sql("production", "INSERT INTO t DEFAULT VALUES")
            time.sleep(1)

    os.mkdir(f"{old.dir}/share")
    mount("share")
    old.sql("production", "CREATE TABLE t (id serial PRIMARY KEY)")
    old.must("backup", "start", "--to", location)
    subprocess.run(["cp", "-a", f"{old.dir}/share", f"{old.dir}/replica"])
    write(8)
    mount("share" if CONTROL else "replica")
    write(20)
    status = old.must("backup", "status")
    if not CONTROL and status.get("problem"):
        return print(status)
    old.must("backup", "stop")
    old.kill()
    new = Cluster(shards=1, memory="512MB", port=PORT + 50)
    code, answer = new.cli("restore", "--from", location)
    if code:
        raise Bug(f"the status was {status} and the stop exited 0, but the restore gives {answer}")
    expect(new.sql("production", "SELECT count(*) FROM t"), [(28,)], "the restored rows")


run(main)
