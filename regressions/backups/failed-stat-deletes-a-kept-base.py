"""One stat that fails in the backup's folder makes the backup delete a base that it must keep.

A new leader of the catalog lists the folder. EIO for one generation's subfolder, as from a soft NFS mount,
hides that generation, and the sweep then deletes its base for good. The status shows no problem. Needs gcc.

Status: fixed
"""
import datetime
import glob
import os
import subprocess
import time

from lib import CONTROL, PORT, Bug, Cluster, expect, run, until

FAILED_STAT = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Fails once, for the path $BAD_PATH, if the file $ONCE exists. */
static int bad(const char *path) {
  if (strcmp(path, getenv("BAD_PATH")) || unlink(getenv("ONCE"))) return 0;
  errno = EIO;
  return 1;
}
int statx(int folder, const char *path, int flags, unsigned mask, void *to) {
  return bad(path) ? -1 : syscall(SYS_statx, folder, path, flags, mask, to);
}
"""


def main():
    old = Cluster(shards=1)
    location, library, once = f"{old.dir}/backup", f"{old.dir}/stat.so", f"{old.dir}/once"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=FAILED_STAT, text=True, check=True)
    old.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")

    def generations():
        return sorted(glob.glob(f"{location}/moments/*"))

    # Three bases, which are a day apart under the default --keep.
    old.must("backup", "start", "--to", location, "--keep", "20s")
    old.sql("production", "INSERT INTO t VALUES (2)")
    until(lambda: len(generations()) >= 2, 60, "no second base")
    middle, wanted = generations()[1], datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    until(lambda: generations()[-1] > middle, 60, "no third base")
    old.must("backup", "start", "--to", location, "--keep", "7d")
    assert generations()[0] < middle, "the first base has expired"

    old.kill("catalog-1")
    if not CONTROL:
        open(once, "w").close()
    old.start("catalog-1", env={"LD_PRELOAD": library, "BAD_PATH": middle, "ONCE": once})
    old.all_up()
    time.sleep(10)
    print("a stat failed:", not CONTROL and not os.path.exists(once))
    status = old.must("backup", "status")
    print("backup status:", status)
    old.must("backup", "stop")
    old.kill()

    new = Cluster(shards=1, port=PORT + 50)
    code, answer = new.cli("restore", "--from", location, "--at", wanted)
    if code:
        raise Bug(f"{wanted} lies between earliest and latest, but its restore failed: {answer}")
    expect(new.sql("production", "SELECT id FROM t ORDER BY id"), [(1,), (2,)], "restored rows")


run(main)
