"""If the backup's folder hangs on the one replica that is sending, no other takes over, and the backup stands still.

Only that node's syncs of files in the folder hang, as on a hard NFS mount. In the control they fail instead. Needs gcc.

Status: fixed
"""
import os
import shutil
import subprocess
import tempfile
import time
from datetime import datetime

from lib import CONTROL, Bug, Cluster, rows, run

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Once the folder $FAULT exists, the first process that syncs a log file of the backup has the bad mount. */
static int bad;
int fsync(int fd) {
  char link[40], path[900] = {0}, flag[900];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/billing/shard-")) {
    snprintf(flag, sizeof flag, "%s/taken", getenv("FAULT"));
    bad = bad || !symlink("x", flag);
    if (bad && getenv("FAIL")) return errno = EIO, -1;
    while (bad) sleep(1);
  }
  return syscall(SYS_fsync, fd);
}
"""


def main():
    top = tempfile.mkdtemp(prefix="anabranch-store-")
    try:
        check(top)
    finally:
        shutil.rmtree(top, ignore_errors=True)


def check(top):
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{top}/shim.so"], input=SHIM, text=True, check=True)
    os.environ.update(LD_PRELOAD=f"{top}/shim.so", FAULT=f"{top}/fault", **({"FAIL": "1"} if CONTROL else {}))
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    db = cluster.connect()
    rows(db, "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.must("backup", "start", "--to", f"{top}/billing")
    os.mkdir(f"{top}/fault")
    rows(db, "INSERT INTO t VALUES (1)")
    written = time.time()
    while time.time() < written + 90:
        status = cluster.must("backup", "status")
        if datetime.fromisoformat(status["latest"].replace("Z", "+00:00")).timestamp() > written + 2:
            assert os.path.islink(f"{top}/fault/taken")
            return
        time.sleep(3)
    raise Bug(f"two replicas could send, but a write is not saved after 90 s: {status.get('problem')}")


run(main)
