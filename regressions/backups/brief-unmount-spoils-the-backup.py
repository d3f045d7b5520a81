"""A backup's folder that is unmounted for a moment while a base is sent leaves a backup that cannot be restored.

The unmount is played by a link that points to an empty folder for a while, as a mount point would be.
`backup start` succeeds and `backup status` names no problem, but the base's pieces went to the bare mount point.

Status: fixed
"""
import glob
import os
import shutil
import tempfile
import threading
import time

from lib import CONTROL, PORT, Bug, Cluster, expect, run, until


def main():
    top = tempfile.mkdtemp(prefix="anabranch-store-")
    try:
        check(top)
    finally:
        shutil.rmtree(top, ignore_errors=True)


def check(top):
    def mount(folder):
        os.makedirs(f"{top}/{folder}", exist_ok=True)
        os.symlink(f"{top}/{folder}", f"{top}/next")
        os.replace(f"{top}/next", f"{top}/mnt")

    mount("share")
    location = f"{top}/mnt/billing"
    old = Cluster(shards=1)
    old.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v text)")
    value = " || ".join(["md5(random()::text)"] * 16)
    for n in range(0, 60000, 3000):
        old.sql("production", f"INSERT INTO t SELECT g, {value} FROM generate_series({n + 1}, {n + 3000}) g")
    started = []
    thread = threading.Thread(target=lambda: started.append(old.cli("backup", "start", "--to", location)))
    thread.start()
    while thread.is_alive() and not glob.glob(f"{location}/shard-0/bases/*/*"):
        time.sleep(0.0005)
    if not CONTROL:
        mount("bare")
        end = time.time() + 8
        while time.time() < end and len(glob.glob(f"{location}/shard-0/bases/*/*")) < 3:
            time.sleep(0.001)
        mount("share")
    thread.join()
    print("backup start:", started[0])
    print("files on the bare mount point:", sum(len(files) for _, _, files in os.walk(f"{top}/bare")))
    until(lambda: old.must("backup", "status")["state"] == "running", 60, "the backup did not go on")
    time.sleep(5)
    status = old.must("backup", "status")
    print("backup status:", status)
    old.must("backup", "stop")
    old.kill()
    new = Cluster(shards=1, port=PORT + 50)
    code, answer = new.cli("restore", "--from", location)
    if code:
        raise Bug(f"the status had problem={status.get('problem')}, but the restore failed: {answer}")
    expect(new.sql("production", "SELECT count(*) FROM t"), [(60000,)], "restored rows")


run(main)
